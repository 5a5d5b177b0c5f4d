package withhold

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/known"
)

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
