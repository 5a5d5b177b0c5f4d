package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/chunk"
	"velmora.example/roadside.git/internal/fleetapi"
	"velmora.example/roadside.git/internal/origin"
	"velmora.example/roadside.git/internal/originapi"
	"velmora.example/roadside.git/internal/placement"
	"velmora.example/roadside.git/internal/rollout"
)

// placedAfterAStepBack gives a release's placed titles. The only title is from before the last plan, and the
// clock has since been set back by a day. With begun, the release's first link is active.
func placedAfterAStepBack(t *testing.T, begun bool) fleetapi.Named {
	const day = 24 * time.Hour
	table, err := placement.NewTable([][]placement.Band{{{Lanes: 1}}}, []placement.Entry{{Track: 1, Bytes: 1, Spans: []placement.Span{{End: 1}}}})
	require.NoError(t, err)
	last := rollout.Entry{Basis: rollout.Basis{At: now() - 600}}
	release := rollout.Release{Basis: rollout.Basis{Reason: rollout.ReasonRelease, At: now()}}
	state := &rollout.State{Active: &last}
	if begun {
		state = &rollout.State{Active: &rollout.Entry{Basis: release.Basis}, Earlier: []rollout.Entry{last}}
	}
	snapshot := &rollout.Snapshot{State: state, Active: &rollout.Layout{Placement: &placement.Placement{Table: table}}}
	old := origin.Listing{
		Title:  originapi.Title{Name: "old", Published: time.Now().Add(day - time.Hour)},
		Tracks: []origin.Track{{Track: &chunk.Track{ID: 1}}},
	}
	return releaseOf(&release, snapshot, []origin.Listing{old}, 0).Placed
}

func TestNoTitleIsNewlyPlacedBeforeAReleasesFirstLink(t *testing.T) {
	require.Zero(t, placedAfterAStepBack(t, false).Count)
}
