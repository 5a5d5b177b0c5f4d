package origin_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

func TestNodesWhoseReadsFailedForAWhileGoOnWithNoRestart(t *testing.T) {
	for part, pattern := range map[string]string{"database": "etcd/member/snap/db", "log": "etcd/member/wal/*.wal"} {
		t.Run(part, func(t *testing.T) {
			origintest.InVirtualTime(t, func(t *testing.T) {
				c := origintest.Start(t, 3, nil)
				c.AwaitHealed()
				c.Stop(0)
				objects := publish(c, "film", 1)
				c.Stop(1, 2)
				aside := map[string]string{}
				for _, config := range c.Configs[1:] {
					paths, err := filepath.Glob(filepath.Join(config.Dir, pattern))
					require.NoError(t, err)
					aside[paths[0]] = filepath.Join(t.TempDir(), "aside")
					require.NoError(t, os.Rename(paths[0], aside[paths[0]]))
					require.NoError(t, os.Mkdir(paths[0], 0o700)) // It opens, and every read fails.
				}
				c.Start(0, 1, 2)
				time.Sleep(10 * time.Second)
				require.Error(t, c.Ready(1))
				for path, kept := range aside {
					require.NoError(t, os.Remove(path))
					require.NoError(t, os.Rename(kept, path))
				}
				c.AwaitHealed()
				requirePlays(t, c, "film", objects)
			})
		})
	}
}
