package origin_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/origin/origintest"
)

func TestANodeSaysWhyItCannotReachEtcd(t *testing.T) {
	t.Parallel()
	const cause = "no such file or directory" // A stopped etcd has removed its socket.
	dir := t.TempDir()
	c, etcd := origintest.New(t, 1), origintest.NewMovableEtcd(t, dir)
	c.Configs[0].Etcd = &etcd.Config
	c.StartAll()
	etcd.Stop()
	awaitProblem(c, 0, cause)
	require.NotContains(t, c.Ready(0).Error(), "no majority")

	c.Stop(0)
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	defer log.Close()
	c.Configs[0].Log = slog.New(slog.NewTextHandler(log, nil))
	c.Start(0)
	awaitProblem(c, 0, cause)
	logged, err := os.ReadFile(log.Name())
	require.NoError(t, err)
	require.Contains(t, string(logged), cause)

	etcd.Start(dir)
	c.AwaitReady(0)
}
