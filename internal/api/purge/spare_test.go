package purge_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
)

func TestAPurgeThatNoDiskTookOutlastsARestart(t *testing.T) {
	folder := filepath.Join(t.TempDir(), "missing")
	path := filepath.Join(folder, "purges")
	t.Setenv("TMPDIR", t.TempDir())
	runFor(t, path, 0, originapi.Purge{Track: 7, Era: 1})
	for range 2 {
		require.True(t, runFor(t, path, 0).Voids(7, 1))
	}

	require.NoError(t, os.Mkdir(folder, 0o700))
	runFor(t, path, 0)
	require.NoError(t, os.Remove(os.TempDir()), "no spare copy outlasts the fault")
	require.True(t, runFor(t, path, 0).Voids(7, 1))
}
