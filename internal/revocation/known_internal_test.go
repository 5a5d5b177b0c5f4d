package revocation

import (
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/known"
	"velmora.example/roadside.git/internal/trust"
)

// A tablet that knows no changes to lists asks for the whole one, once for each connection.
func TestKnownIssueAnOldTabletIsGivenTheListFromBeforeARevocation(t *testing.T) {
	b := newBench(t)
	require.NoError(t, b.Take(b.sign(whole, at(1, 5), "")))
	before := b.WholeNotice()
	require.NoError(t, b.Take(b.sign(at(1, 5), at(1, 6), "", "stolen")))
	require.True(t, b.refuses("stolen", "1"))
	known.Bug(t, !reflect.DeepEqual(before, b.WholeNotice()), "an access point that knows of a revocation gives the whole list from before it")
}

func TestKnownIssueARevocationThatNoFileCouldNoteIsForgotten(t *testing.T) {
	b := newBench(t)
	require.NoError(t, b.Take(b.sign(whole, at(1, 5), "")))
	// No file can be written meanwhile, as on a read-only disk.
	dir, away := filepath.Dir(b.path), filepath.Join(t.TempDir(), "away")
	require.NoError(t, os.Rename(dir, away))
	require.Error(t, b.Take(b.sign(at(1, 5), at(1, 6), "", "stolen")))
	require.True(t, b.refuses("stolen", "1"))
	require.NoError(t, os.Rename(away, dir))
	err := b.restart()
	known.Bug(t, err != nil || b.refuses("stolen", "1"), "after a restart the list from before the revocation is taken for the latest")
}

func TestKnownIssueARevocationByTheOldKeyAtTheSwitchIsForgotten(t *testing.T) {
	dir := t.TempDir()
	_, err := trust.Init(dir)
	require.NoError(t, err)
	b := &bench{t: t, path: filepath.Join(t.TempDir(), "revocations")}
	step := func() {
		folder, err := trust.OpenFolder(dir)
		require.NoError(t, err)
		_, err = folder.Advance()
		require.NoError(t, err)
		b.authority = folder.Authority
		require.NoError(t, b.restart())
	}
	step()
	byTheOldKey := b.sign(at(1, 5), at(1, 6), "", "stolen")
	step()
	atTheSwitch := b.sign(whole, at(1, 5), "")
	require.NoError(t, b.Take(atTheSwitch, byTheOldKey))
	require.True(t, b.refuses("stolen", "1"))
	step()
	require.NoError(t, b.Take(atTheSwitch), "as the stolen one has it")
	known.Bug(t, b.refuses("stolen", "1"), "after the third step a revoked access point clears itself with the list from before")
}
