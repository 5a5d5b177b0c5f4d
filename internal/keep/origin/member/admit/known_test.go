package admit_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/known"
)

// No clock shows it, so the node never starts again. journal/origin-rollback.md shows that no rule can tell it from one that was paused.
func TestKnownIssueAMachinePutBackWithItsMemoryLosesATitle(t *testing.T) {
	const putBack, second, cutOff = 0, 1, 2
	w := serving(3)
	snapshot := w.nodes[putBack]
	w.round(second, one(second)|one(putBack))
	require.True(t, w.complete(putBack))
	w.nodes[putBack] = snapshot

	var found any
	func() {
		defer func() { found = recover() }()
		w.settle(one(putBack) | one(cutOff))
	}()
	require.Contains(t, []any{nil, titleLost}, found)
	known.Bug(t, found == nil, "with the node that was cut off, it elects a leader that lacks an acknowledged title")
}
