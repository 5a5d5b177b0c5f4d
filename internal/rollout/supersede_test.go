package rollout_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/rollout"
)

// movingTheOnlyCopy gives a state whose pending placement does that to a chunk.
func movingTheOnlyCopy(t *testing.T, aps, oldHolder, newHolder int) *rollout.Snapshot {
	s, _ := prepared(t, aps)
	only, table := s.Pending.Shares[0], s.Pending.Table
	heldBy := func(ap int) *rollout.Layout {
		shares := slices.Repeat([]*placement.Share{table.Empty()}, aps)
		shares[ap] = only
		return rollout.NewLayout(placement.New(table, shares), placement.Digest{byte(ap)})
	}
	s.Active, s.Pending = heldBy(oldHolder), heldBy(newHolder)
	s.State.Active = &rollout.Entry{}
	return s
}

func TestALastCopyStaysWhenItsNewHolderIsLetOff(t *testing.T) {
	const aps, oldHolder, newHolder = 20, 3, 4
	for _, newHolderIs := range []string{"stuck", "down", "stuck, while the old one reconnects"} {
		s := movingTheOnlyCopy(t, aps, oldHolder, newHolder)
		l, d := newLeader(s), newDesk(s)

		reconnects := strings.HasSuffix(newHolderIs, "reconnects")
		if reconnects {
			s.State.Pending.Since = 100 // The step lasts until its silence shows.
		}
		var job *rollout.Job
		now := 100.0
		for ; job == nil; now++ {
			require.Less(t, now, 200.0)
			for ap := range int32(aps) {
				r := duty.Report{Seq: s.State.Seq, Pending: s.Pending.Shares[ap].Digest(), Capacity: 100}
				if ap == newHolder {
					r.PendingMissing, r.Verified = 1, s.Pending.Table.Empty().Encode()
				}
				silent := ap == newHolder && newHolderIs == "down" || ap == oldHolder && reconnects && now > 100
				if !silent {
					d.Report(now, ap, r)
				}
			}
			if reconnects {
				d.Full(now)
			}
			exchange(now, d, l)
			job = l.Step(now).Job
		}
		require.True(t, job.Superseding())
		_, err := job.Run(nil, oneBlob{})
		require.NoError(t, err)
		require.NoError(t, l.Finished(now, job))
		holders := l.Step(now).Commit.Pending.Index().Holders(chunk.ID{Track: 1}, nil)
		require.Equal(t, []int32{oldHolder}, holders, newHolderIs)
	}
}

func TestASupersedingPlacementActivatesOnlyOnNewReports(t *testing.T) {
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
	second := l.Step(now).Commit
	require.NotNil(t, second.Pending)
	l.Committed(now)

	// Any of the disks may have lost its copy since its last report.
	ready.Seq = second.State.Seq
	for ap := range int32(aps) {
		require.Zero(t, l.Step(now), "before access point %d has answered", ap)
		d.Report(now, ap, ready)
		exchange(now, d, l)
	}
	require.Same(t, second.Pending, l.Step(now).Commit.Active)
}

func TestAStepThatWasSupersededTwiceWaitsOnlyBrieflyForAFew(t *testing.T) {
	for name, c := range map[string]struct {
		rounds int
		silent int32
		ends   bool
	}{
		"once":                   {rounds: 1, silent: 1},
		"twice":                  {rounds: 2, silent: 1, ends: true},
		"many have yet to reply": {rounds: 2, silent: 7},
	} {
		s, ready := prepared(t, 20)
		s.State.Pending.GivenUp.Rounds = c.rounds
		l, d, ended := newLeader(s), newDesk(s), false
		for now := 100.0; now < 104 && !ended; now++ {
			for ap := range int32(20) {
				r := ready
				if ap < c.silent {
					r.Seq.Count--
				}
				d.Report(now, ap, r)
			}
			exchange(now, d, l)
			ended = l.Step(now).Job != nil
		}
		require.Equal(t, c.ends, ended, name)
	}
}
