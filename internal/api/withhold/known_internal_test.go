//go:build unix

package withhold

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/known"
)

// afterAPowerCut leaves a machine that is just as one which lost power before the change.
func afterAPowerCut(t *testing.T) *bench {
	b := newBench(t)
	b.takeOnADeadDisk()
	require.NoError(t, os.Remove(b.files.sparePath))
	b.restart()
	return b
}

func TestKnownIssueARevocationThatNoDiskTookIsForgottenAtAPowerCut(t *testing.T) {
	b := afterAPowerCut(t)
	known.Bug(t, b.IsLost() || b.refuses("stolen", "1"), "after a power cut the list from before the revocation is taken for the latest")
}

func TestKnownIssueAPurgeThatNoDiskTookIsForgottenAtAPowerCut(t *testing.T) {
	b := afterAPowerCut(t)
	known.Bug(t, b.IsLost() || b.ends(7), "after a power cut, a pass from before the purge is honoured again")
}

// The site is off from before the restore until a later rotation has ended. A thief of the retired key could have signed the same list.
func TestKnownIssueARevocationThatSleptThroughARotationIsLostAtARestore(t *testing.T) {
	b := newBench(t)
	b.take(b.sign(0, b.at(1, 5), "", "stolen"))
	for range 3 {
		b.step()
	}
	require.True(t, b.refuses("stolen", "1"))
	b.take(b.sign(0, b.at(2, 1), ""))
	known.Bug(t, b.refuses("stolen", "1"), "the restored origin's list replaces one that only a retired key has signed")
}
