package revocation

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// revokeOnADeadDisk revokes "stolen" while no file can be written, as on a read-only disk.
func (b *bench) revokeOnADeadDisk() {
	require.NoError(b.t, b.Take(b.sign(whole, at(1, 5), "")))
	dir, away := filepath.Dir(b.path), filepath.Join(b.t.TempDir(), "away")
	require.NoError(b.t, os.Rename(dir, away))
	require.Error(b.t, b.Take(b.sign(at(1, 5), at(1, 6), "", "stolen")))
	require.True(b.t, b.refuses("stolen", "1"))
	require.NoError(b.t, os.Rename(away, dir))
}

func TestARevocationThatNoFileCouldNoteOutlastsARestart(t *testing.T) {
	b := newBench(t)
	b.revokeOnADeadDisk()
	for range 2 {
		require.NoError(t, b.restart())
		require.True(t, b.refuses("stolen", "1"))
		require.NoFileExists(t, b.spare.path, "the disk has it now")
	}
}

func TestASpareCopyThatIsOldOrDamagedIsPassedOver(t *testing.T) {
	b := newBench(t)
	b.revokeOnADeadDisk()
	old, err := os.ReadFile(b.spare.path)
	require.NoError(t, err)
	require.NoError(t, b.Take(b.sign(at(1, 6), at(1, 7), "", "next")))
	require.NoFileExists(t, b.spare.path)
	defer os.Remove(b.spare.path)
	for _, left := range [][]byte{old, old[:len(old)-1], nil} {
		require.NoError(t, os.WriteFile(b.spare.path, left, 0o600))
		require.NoError(t, b.restart())
		require.Equal(t, at(1, 7), b.Version())
	}
}

// The versions of a cluster that is founded anew begin again, so a list from before would hide its revocations.
func TestASpareCopyIsWipedWithItsFolder(t *testing.T) {
	b := newBench(t)
	b.revokeOnADeadDisk()
	require.NoError(t, os.RemoveAll(filepath.Dir(b.path)))
	require.NoError(t, os.Mkdir(filepath.Dir(b.path), 0o700))
	require.NoError(t, b.restart())
	require.NoError(t, b.Take(b.sign(whole, at(1, 2), "", "next")))
	for range 2 {
		require.True(t, b.refuses("next", "1"))
		require.False(t, b.refuses("stolen", "1"))
		require.NoError(t, b.restart())
	}
}

func TestASpareCopyStandsInForAListThatTheDiskNeverTook(t *testing.T) {
	b := newBench(t)
	t.Cleanup(func() { _ = os.Remove(b.spare.path) })
	require.NoError(t, os.Remove(filepath.Dir(b.path)))
	require.Error(t, b.Take(b.sign(whole, at(1, 5), "", "stolen")))
	require.NoError(t, os.Mkdir(filepath.Dir(b.path), 0o700))
	require.NoError(t, b.restart())
	require.True(t, b.refuses("stolen", "1"))
}
