package rollout

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/plan"
)

func TestANewLeaderGoesOnCountingRoundsThatMakeRoom(t *testing.T) {
	const now = 1e6
	last, _ := plannedTown(t, now)
	progress := plan.Progress{Fleet: 7, Slow: []int32{1}}
	progress.Lowest.Late, progress.MadeRoom[plan.Bulk] = 5, 2
	last.snapshot.State.Active.Progress = progress
	saved, err := DecodeState(last.snapshot.State.Encode())
	require.NoError(t, err)

	l := NewLeader(Config{}, now, &Snapshot{State: saved, Active: last.snapshot.Active})
	l.SetFleet(3, nil)
	_, fleet := l.jobs.repairJob(now, ReasonBulk).survey(plan.Input{})
	require.Equal(t, progress, fleet.Progress)
}
