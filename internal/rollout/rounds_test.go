package rollout_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/holder"
	"velmora.example/roadside.git/internal/placement"
	"velmora.example/roadside.git/internal/rollout"
)

// repairing gives a state in which access point 0 of 100 is lost, and a bulk repair is pending.
func repairing(t *testing.T, last rollout.Entry) (*rollout.Snapshot, holder.Report) {
	s, ready := prepared(t, 100)
	s.Pending.Unconfirmed[0] = true
	s.Active, s.State.Active = rollout.NewLayout(s.Pending.Placement, placement.Digest{}), &last
	*s.State.Pending = rollout.Entry{Reason: rollout.ReasonBulk, From: s.State.Seq, Since: 100, Bytes: 10_000, Seconds: 100}
	ready.Idle, ready.Capacity = 1, 1000
	return s, ready
}

func TestARepairIsCutShortOnlyWhereAnotherRoundPays(t *testing.T) {
	cutShort := func(bytes int64) rollout.Entry {
		return rollout.Entry{Reason: rollout.ReasonBulk, Bytes: bytes, GivenUp: rollout.GivenUp{Rounds: 1}}
	}
	for name, c := range map[string]struct {
		last    rollout.Entry
		slow    int32
		missing int64
		cut     bool
	}{
		"most stand idle, and the rest need long": {slow: 20, missing: 60, cut: true},
		"most are still at work":                  {slow: 70, missing: 40},
		"the rest are nearly done":                {slow: 20, missing: 5},
		"much of it is yet to come":               {slow: 20, missing: 300},
		"the rounds are shrinking":                {last: cutShort(50_000), slow: 20, missing: 60, cut: true},
		"only the slow can take the remainder":    {last: cutShort(12_000), slow: 20, missing: 60},
	} {
		s, ready := repairing(t, c.last)
		l, d, cut := newLeader(s), rollout.NewDesk(1, nil), false
		for now := 100.0; now < 125 && !cut; now++ {
			for ap := int32(1); ap < 100; ap++ {
				r := ready
				if ap <= c.slow {
					r.PendingMissing = c.missing
				}
				d.Report(now, ap, r)
			}
			exchange(now, d, l)
			job := l.Step(now).Job
			cut = job != nil && job.Superseding()
		}
		require.Equal(t, c.cut, cut, name)
	}
}

func TestAChunkThatAllMustHoldIsFilledAhead(t *testing.T) {
	s, _ := prepared(t, 4)
	whole := s.Pending.Shares[0]
	other := placement.NewShare(whole.Table(), []placement.Cut{placement.NewCut(0, 2)}, nil)
	p := placement.New(whole.Table(), slices.Concat(s.Pending.Shares[:3], []*placement.Share{other}))
	require.Nil(t, rollout.NewLayout(p, placement.Digest{}).Ahead(3))

	p.Unconfirmed[0] = true
	l := rollout.NewLayout(p, placement.Digest{})
	require.True(t, l.Ahead(3).Covers(whole))
	require.Nil(t, l.Ahead(1))
}

func TestARoundWaitsWhileAnswersKeepComing(t *testing.T) {
	s, ready := repairing(t, rollout.Entry{})
	l, d, answers := newLeader(s), rollout.NewDesk(1, nil), int32(0)
	for now := 100.0; l.Step(now).Job == nil; now++ {
		require.Less(t, now, 160.0)
		if order, _ := d.Order(20); order.Ask {
			answers += 2
		}
		for ap := int32(1); ap < 100; ap++ {
			r := ready
			if ap <= 20 {
				r.PendingMissing = 60
			}
			if ap <= answers {
				r.Verified = s.Pending.Table.Empty().Encode()
			}
			d.Report(now, ap, r)
		}
		d.Set(s)
		exchange(now, d, l)
	}
	require.EqualValues(t, 20, answers)
}
