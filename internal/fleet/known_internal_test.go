package fleet

import (
	"testing"

	"velmora.example/roadside.git/internal/known"
)

func TestKnownIssueAChainCountsOldTitlesAsNewAfterTheClockWentBack(t *testing.T) {
	placed := placedAfterAStepBack(t, true)
	known.Bug(t, placed.Count == 0, "%v counts among the release's new titles", placed.Names)
}
