package origin_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

func TestANodeSavesItsNotesOfVersionsInOneFile(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.Start(t, 1, nil)
		publish(c, "film", 1)
		entry, err := c.Operator.Title(t.Context(), "film")
		require.NoError(t, err)
		c.Stop(0)
		saved, _ := os.ReadFile(filepath.Join(c.Configs[0].Dir, "committed"))
		require.Contains(t, string(saved), string(entry.Manifest[:]))
		notes, _ := os.ReadDir(filepath.Join(c.Configs[0].Dir, "committed.new"))
		require.Empty(t, notes)
	})
}

func TestANodeThatHasServedSinceARestoreReplacesDamagedRevocations(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, saved := origintest.Start(t, 1, nil), t.TempDir()
		publish(c, "film", 1)
		save(t, c, saved)
		c.Stop(0)
		c.Configs[0].Dir = t.TempDir()
		_, err := origin.Restore(t.Context(), saved, c.Configs[0].Storage, c.Authority.Bundle)
		require.NoError(t, err)
		c.StartAll()
		c.Stop(0)
		for _, name := range []string{"withheld", "withheld.copy"} {
			require.NoError(t, os.WriteFile(filepath.Join(c.Configs[0].Dir, name), []byte("damaged"), 0o600))
		}
		c.StartAll()
		_, err = c.Operator.Title(t.Context(), "film")
		require.NoError(t, err)
	})
}
