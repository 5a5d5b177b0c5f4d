package rollout_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/rollout"
)

func finish(t *testing.T, now float64, l *rollout.Leader, job *rollout.Job) {
	_, err := job.Run(nil, oneBlob{})
	require.NoError(t, err)
	require.NoError(t, l.Finished(now, job))
}

func TestSteadyFailuresDoNotPutActivationOff(t *testing.T) {
	const aps, began, jobSeconds = 1000, 100, 2
	for name, deadBy := range map[string]func(seconds, jobs int32) int32{
		"in every round": func(_, jobs int32) int32 { return 1 + jobs },
		"every second":   func(seconds, _ int32) int32 { return 1 + seconds },
	} {
		t.Run(name, func(t *testing.T) {
			s, ready := prepared(t, aps)
			l, d := newLeader(s), newDesk(s)
			var job *rollout.Job
			var jobs, jobEnds int32
			for second := int32(0); l.Snapshot().Active == nil; second++ {
				require.Less(t, second, int32(120), "nothing is active after %d jobs", jobs)
				now := float64(began + second)
				ready.Seq = l.Snapshot().State.Seq
				for ap := deadBy(second, jobs); ap < aps; ap++ {
					d.Report(now, ap, ready)
				}
				exchange(now, d, l)
				if job != nil && second == jobEnds {
					finish(t, now, l, job)
					jobs++
				}
				step := l.Step(now)
				if step.Commit != nil {
					l.Committed(now)
				}
				if step.Job != nil {
					job, jobEnds = step.Job, second+jobSeconds
				}
			}
			require.False(t, slices.ContainsFunc(l.Down(), l.Snapshot().Active.Requires))
			require.EqualValues(t, 3, jobs)
		})
	}
}

func TestAConclusionCountsOnlyOnCopiesThatAreStillVerified(t *testing.T) {
	const aps, oldHolder, newHolder = 20, 3, 4
	for name, c := range map[string]struct {
		meanwhile func(*duty.Report)
		activates bool
	}{
		"nothing happens":         {func(*duty.Report) {}, true},
		"a pending copy is lost":  {func(r *duty.Report) { r.PendingMissing = 1 }, false},
		"an active copy is lost":  {func(r *duty.Report) { r.ActiveMissing = 1 }, false},
		"another share is served": {func(r *duty.Report) { r.Active = placement.Digest{} }, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := movingTheOnlyCopy(t, aps, oldHolder, newHolder)
			s.State.Pending.GivenUp.Rounds = 2
			l, d := newLeader(s), newDesk(s)
			answer := func(ap int32) duty.Report {
				return duty.Report{Seq: s.State.Seq, Active: s.Active.Shares[ap].Digest(), Pending: s.Pending.Shares[ap].Digest(), Capacity: 100}
			}
			for ap := range int32(aps) {
				d.Report(100, ap, answer(ap))
			}
			d.Report(100, newHolder, duty.Report{Capacity: 100})
			exchange(100, d, l)
			require.Zero(t, l.Step(100))
			finish(t, 101, l, l.Step(101).Job)

			report := answer(oldHolder)
			c.meanwhile(&report)
			d.Report(101, oldHolder, report)
			exchange(101, d, l)
			commit := l.Step(101).Commit
			require.Equal(t, c.activates, commit != nil)
			if c.activates {
				require.Nil(t, commit.Pending)
				require.Equal(t, []int32{oldHolder}, commit.Active.Index().Holders(chunk.ID{Track: 1}, nil))
			}
		})
	}
}
