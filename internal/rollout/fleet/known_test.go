package fleet_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/known"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

func TestKnownIssueNewDetailsInAHoldTakeATitleOffTheRoadside(t *testing.T) {
	t.Parallel()
	r := roomyTown(t)
	require.Positive(t, r.copiesOf("film 0"))
	r.hold(true)
	draft, objects := origintest.Draft("film 0", 0, chunks, chunkBytes)
	draft.Details.Series = "Harbour"
	r.Publish(draft, objects)
	known.Bug(t, r.copiesOf("film 0") > 0, "no site offers it")
}
