package trust

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInitOverwritesNothing(t *testing.T) {
	for _, left := range []string{OperatorFile, TabletFile, BundleFile, RotationFile, AuthorityFile} {
		dir := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(dir, left), []byte("in use"), 0o600))
		_, err := Init(dir)
		require.ErrorIs(t, err, fs.ErrExist, left)
		kept, err := os.ReadFile(filepath.Join(dir, left))
		require.NoError(t, err)
		require.Equal(t, "in use", string(kept))
		entries, err := os.ReadDir(dir)
		require.NoError(t, err)
		require.Len(t, entries, 1)
	}
}

func TestAnInterruptedInitIsFinished(t *testing.T) {
	const whileMaking = -1
	for moved := whileMaking; moved < len(initFiles); moved++ {
		dir := t.TempDir()
		made := filepath.Join(dir, unfinishedInit)
		require.NoError(t, makeKeys(made, rootName))
		if moved == whileMaking {
			require.NoError(t, os.Remove(filepath.Join(made, AuthorityFile)))
		}
		for _, file := range initFiles[:max(moved, 0)] {
			require.NoError(t, os.Rename(filepath.Join(made, file), filepath.Join(dir, file)))
		}
		authority, err := Init(dir)
		require.NoError(t, err, moved)
		for _, file := range initFiles {
			bundle, err := LoadBundle(filepath.Join(dir, file))
			require.NoError(t, err)
			require.Equal(t, authority.Bundle.Fingerprint(), bundle.Fingerprint())
		}
		require.NoDirExists(t, made)
	}
}

func TestTheTabletsOfInitOutliveARotationWithoutTheirFile(t *testing.T) {
	dir, _ := rotated(t, 0)
	file := filepath.Join(dir, TabletFile)
	tablet, err := LoadCredential(file)
	require.NoError(t, err)
	require.NoError(t, os.Remove(file))
	earlier, err := OpenFolder(dir)
	require.NoError(t, err)
	require.Len(t, advance(t, dir).Known(tablet.Subject()), 1)

	earlier.Authority.known = nil // as an earlier release's Init left it
	require.ErrorContains(t, earlier.CheckTabletKnown(), TabletFile)
	require.NoError(t, tablet.Save(file))
	require.NoError(t, earlier.CheckTabletKnown())
}
