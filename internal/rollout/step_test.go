package rollout_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/rollout"
)

// repairing gives a state in which access point 0 of 100 is lost, and a bulk repair is pending.
func repairing(t *testing.T) (*rollout.Snapshot, duty.Report) {
	s, ready := prepared(t, 100)
	s.Pending.Unconfirmed[0] = true
	s.Active, s.State.Active = rollout.NewLayout(s.Pending.Placement, placement.Digest{}), &rollout.Entry{}
	*s.State.Pending = rollout.Entry{Reason: rollout.ReasonBulk, From: s.State.Seq, Since: 100, Bytes: 10_000, Seconds: 100}
	ready.Idle, ready.Capacity = 1, 1000
	return s, ready
}

func TestARepairIsCutShortOnlyWhereAnotherRoundPays(t *testing.T) {
	for name, c := range map[string]struct {
		slow    int32
		missing int64
		cut     bool
	}{
		"most stand idle, and the rest need long": {slow: 20, missing: 60, cut: true},
		"most are still at work":                  {slow: 70, missing: 40},
		"the rest are nearly done":                {slow: 20, missing: 5},
		"much of it is yet to come":               {slow: 20, missing: 300},
		"the remainder would be over a third":     {slow: 20, missing: 190},
	} {
		s, ready := repairing(t)
		l, d, cut := newLeader(s), newDesk(s), false
		for now := 100.0; now < 125 && !cut; now++ {
			for ap := int32(1); ap < 100; ap++ {
				r := ready
				if ap <= c.slow {
					r.PendingMissing = max(c.missing-int64(now-100)*r.Idle, 0)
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

func TestChunksThatAllMustHoldAreFilledAhead(t *testing.T) {
	// Access point 0 is lost with 301 chunks, and some others lack the one that nearly all hold.
	table, err := placement.NewTable([][]placement.Band{{{Lanes: 1}}}, []placement.Entry{
		{Track: 1, Bytes: 1, Spans: []placement.Span{{End: 1, Level: 2}}}, {Track: 2, Bytes: 1, Spans: []placement.Span{{End: 300, Level: 1}}},
	})
	require.NoError(t, err)
	from := func(level placement.Level) *placement.Share {
		return placement.NewShare(table, []placement.Cut{placement.NewCut(0, level)}, nil)
	}
	ahead := func(lost, lacking int, ap int32) *placement.Share {
		shares := slices.Concat([]*placement.Share{from(1)}, slices.Repeat([]*placement.Share{from(2)}, 9-lacking), slices.Repeat([]*placement.Share{from(3)}, lacking))
		p := placement.New(table, shares)
		copy(p.Unconfirmed, slices.Repeat([]bool{true}, lost))
		return rollout.NewLayout(p, placement.Digest{}).Ahead(ap)
	}
	require.Equal(t, from(2).Digest(), ahead(2, 1, 9).Digest())
	require.Nil(t, ahead(2, 1, 5), "it has the chunk")
	require.Nil(t, ahead(0, 1, 9), "nothing is lost")
	require.Equal(t, from(2).Digest(), ahead(2, 2, 9).Digest(), "however many lack it")
}

func TestARoundWaitsWhileAnswersKeepComing(t *testing.T) {
	s, ready := repairing(t)
	l, d, answers := newLeader(s), newDesk(s), int32(0)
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
		exchange(now, d, l)
	}
	require.EqualValues(t, 20, answers)
}

func TestTheBulkOfARepairGivesWayToAChangeInTheFleet(t *testing.T) {
	for name, c := range map[string]struct {
		// Of the first ten access points, which were lost, so many are back. The last may go silent.
		back       int32
		lost, ends bool
	}{
		"nothing changes":  {},
		"one returns":      {back: 1},
		"several return":   {back: 4, ends: true},
		"one more is lost": {lost: true, ends: true},
	} {
		s, ready := repairing(t)
		copy(s.Pending.Unconfirmed, slices.Repeat([]bool{true}, 10))
		ready.PendingMissing = 10_000
		l, d, ended := newLeader(s), newDesk(s), false
		for now := 100.0; now < 260 && !ended; now++ {
			ready.PendingMissing--
			for ap := 10 - c.back; ap < 100; ap++ {
				if ap < 99 || !c.lost {
					d.Report(now, ap, ready)
				}
			}
			exchange(now, d, l)
			job := l.Step(now).Job
			ended = job != nil
			require.True(t, !ended || job.Superseding(), "%s: what has been filled is kept", name)
		}
		require.Equal(t, c.ends, ended, name)
	}
}

func TestARoundEndsForAnAccessPointThatTurnsOutToBeSlow(t *testing.T) {
	for name, c := range map[string]struct {
		rate  int64
		known []int32
		ends  bool
	}{
		"it is as fast as the others":        {rate: 100},
		"it has turned slow":                 {rate: 10, ends: true},
		"it was asked since nobody had room": {rate: 10, known: []int32{1}},
	} {
		s, ready := repairing(t)
		s.State.Pending.Slow, ready.Rate = c.known, 100
		last := ready
		last.Rate, last.PendingMissing = c.rate, s.State.Pending.Bytes
		l, d, ended := newLeader(s), newDesk(s), false
		l.SetCatalogue(100, 0, true) // so that no plan waits for the round
		for now := 100.0; now < 150 && !ended; now++ {
			last.PendingMissing--
			d.Report(now, 1, last)
			for ap := int32(2); ap < 100; ap++ {
				d.Report(now, ap, ready)
			}
			exchange(now, d, l)
			ended = l.Step(now).Job != nil
		}
		require.Equal(t, c.ends, ended, name)
	}
}

func TestOnlyAHandfulIsLetOffMostOfAStepAndOnlyForOtherWork(t *testing.T) {
	for name, c := range map[string]struct {
		filling       int32
		release, ends bool
	}{
		"nothing waits":                  {filling: 3},
		"a release waits":                {filling: 3, release: true, ends: true},
		"a release waits for many disks": {filling: 20, release: true},
	} {
		s, ready := repairing(t)
		s.State.Pending.Seconds = 10_000
		l, d, ended := newLeader(s), newDesk(s), false
		l.SetCatalogue(100, 1, !c.release)
		for now := 100.0; now < 160 && !ended; now++ {
			for ap := int32(1); ap < 100; ap++ {
				r := ready
				if ap <= c.filling {
					r.PendingMissing = s.State.Pending.Bytes/int64(c.filling) - int64(now)
				}
				d.Report(now, ap, r)
			}
			exchange(now, d, l)
			ended = l.Step(now).Job != nil
		}
		require.Equal(t, c.ends, ended, name)
	}
}
