package revocation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/known"
)

// The machine is then just as one that lost power before the revocation.
func TestKnownIssueARevocationThatNoDiskTookIsForgottenAtAPowerCut(t *testing.T) {
	b := newBench(t)
	t.Setenv("TMPDIR", t.TempDir())
	require.NoError(t, b.restart())
	b.revokeOnADeadDisk()
	t.Setenv("TMPDIR", t.TempDir())
	err := b.restart()
	known.Bug(t, err != nil || b.refuses("stolen", "1"), "after a power cut the list from before the revocation is taken for the latest")
}

// A thief of the retired key could have signed the same list.
func TestKnownIssueARevocationThatSleptThroughARotationIsLostAtARestore(t *testing.T) {
	b, step := newRotatingBench(t)
	require.NoError(t, b.Take(b.sign(whole, at(1, 5), "", "stolen")))
	for range 3 {
		step()
	}
	require.True(t, b.refuses("stolen", "1"))
	require.NoError(t, b.Take(b.sign(whole, at(2, 0), "")))
	known.Bug(t, b.refuses("stolen", "1"), "the restored origin's list replaces one that only a retired key has signed")
}

// Both clusters are in era 1, and a list names no lineage.
func TestKnownIssueADeviceKeepsAnEarlierClustersRevocations(t *testing.T) {
	b := newBench(t)
	require.NoError(t, b.Take(b.sign(whole, at(1, 50), "", "earlier")))
	require.NoError(t, b.Take(b.sign(whole, at(1, 7), "", "stolen")))
	known.Bug(t, b.refuses("stolen", "1") && !b.refuses("earlier", "1"), "the list of a cluster that was founded anew is taken for an older one")
}
