package origin_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

// The nodes may name any of them for a salvage, and its unit then starts it under its own number.
func TestASalvagedFolderOnAnotherNodeFoundsNoEmptyCluster(t *testing.T) {
	t.Parallel()
	c := origintest.Start(t, 3, nil)
	objects := publish(c, "film", 1)
	c.AwaitHealed()
	c.Stop(0, 1, 2)
	wipe(t, c, 0)
	wipe(t, c, 1)
	_, err := origin.Salvage(t.Context(), c.Configs[2].Storage, c.Authority.Bundle)
	require.NoError(t, err)
	c.Start(0, 1, 2)
	awaitProblem(c, 0, "must be node 1's, and is at [origin3]")

	c.Stop(0, 2)
	wipe(t, c, 0)
	require.NoError(t, os.Rename(c.Configs[2].Dir, c.Configs[0].Dir))
	c.StartAll()
	requirePlays(t, c, "film", objects)
}

func TestARestoreOutranksAClusterWhoseClockWasAhead(t *testing.T) {
	t.Parallel()
	for _, salvaged := range []bool{false, true} {
		t.Run(fmt.Sprint("salvaged ", salvaged), func(t *testing.T) {
			t.Parallel()
			c, saved := origintest.Start(t, 3, nil), t.TempDir()
			c.Stop(0, 1, 2)
			nextYear := fmt.Appendf(nil, `{"at":%d,"blank":true}`, time.Now().AddDate(1, 0, 0).UnixMilli())
			for _, config := range c.Configs {
				state := readState(t, config.Dir)
				state["founding"] = nextYear
				writeState(t, config.Dir, state)
			}
			c.StartAll()
			_, err := backup.Save(t.Context(), c.Operator, c.Authority.Bundle, saved)
			require.NoError(t, err)
			c.Stop(0, 1, 2)
			old := copyOf(t, c, 2)
			wipe(t, c, 1)
			wipe(t, c, 2)
			if salvaged {
				_, err = origin.Salvage(t.Context(), c.Configs[0].Storage, c.Authority.Bundle)
			} else {
				wipe(t, c, 0)
				_, err = origin.Restore(t.Context(), saved, c.Configs[0].Storage, c.Authority.Bundle)
			}
			require.NoError(t, err)
			c.StartAll()
			objects := publish(c, "film", 1)

			c.Stop(2)
			wipe(t, c, 2)
			require.NoError(t, os.Rename(old, c.Configs[2].Dir))
			c.StartAll()
			requirePlays(t, c, "film", objects, 2)
		})
	}
}
