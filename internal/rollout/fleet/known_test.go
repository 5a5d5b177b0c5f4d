package fleet_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/known"
	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

func TestKnownIssueViewingThatIsSentAgainBeforeAMendCountsTwice(t *testing.T) {
	t.Parallel()
	r, dir := newOrigin(t, 1, fleet.Config{}), t.TempDir()
	r.watchFilm(1)
	_, err := backup.Save(t.Context(), r.Operator, r.Authority.Bundle, dir)
	require.NoError(t, err)
	r.lose(catalogue.Blobs)
	r.watchFilm(1)
	r.mendFrom(dir)
	rows := r.watchFilm(1)
	known.Bug(t, rows[0].Seconds == 4, "%v s are counted of 4", rows[0].Seconds)
}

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
