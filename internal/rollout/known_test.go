package rollout_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/known"
	"velmora.example/roadside.git/internal/rollout"
)

// journal/bug-check-passes-activation-on-a-wiped-disk.md has what was tried.
func TestKnownIssueASupersedingPlacementActivatesOnOldReports(t *testing.T) {
	const aps, straggler = 20, 4
	s, ready := prepared(t, aps)
	l, d := newLeader(s), newDesk(s)
	var job *rollout.Job
	now := 100.0
	for ; job == nil; now++ {
		require.Less(t, now, 200.0)
		for ap := range int32(aps) {
			if ap != straggler {
				d.Report(now, ap, ready)
			}
		}
		exchange(now, d, l)
		job = l.Step(now).Job
	}
	require.True(t, job.Superseding())
	_, err := job.Run(nil, oneBlob{})
	require.NoError(t, err)
	require.NoError(t, l.Finished(now, job))
	require.NotNil(t, l.Step(now).Commit.Pending)
	l.Committed(now)

	// Any of the disks may have lost its copy since its last report.
	next := l.Step(now).Commit
	known.Bug(t, next == nil || next.Active == nil, "a placement becomes active with no report from after it was proposed")
}
