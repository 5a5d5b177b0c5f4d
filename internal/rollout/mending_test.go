package rollout_test

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/rollout"
)

// secondsToSwitch runs a leader over two ready disks that serve some placement. unsought gives the origin's word after so many seconds.
func secondsToSwitch(t *testing.T, serving placement.Number, unsought func(second float64) float64) float64 {
	const began = 100
	s, report := prepared(t, 2)
	s.State.Pending.Searched, s.State.Pending.GivenUp.Rounds = true, 1
	l, d := newLeader(s), newDesk(s)
	report.Serving = serving
	for second := 0.0; ; second++ {
		require.Less(t, second, 1000.0)
		now := began + second
		d.Report(now, 0, report)
		d.Report(now, 1, report)
		exchange(now, d, l)
		l.SetUnsought(unsought(second))
		step := l.Step(now)
		require.Nil(t, step.Job, "nothing is superseded meanwhile")
		if step.Commit != nil {
			l.Committed(now)
			require.NotNil(t, l.Snapshot().Active)
			require.Empty(t, l.MayHoldAnything(now), "the city is asked no more")
			return second
		}
	}
}

func neverSought(float64) float64 { return math.Inf(1) }

// roundFrom is the word of an origin that makes one round.
func roundFrom(begins, ends float64) func(float64) float64 {
	return func(second float64) float64 {
		if second < ends {
			return math.Inf(1)
		}
		return second - begins
	}
}

func TestTheSwitchAfterARestoreWaitsForOneRoundOfMending(t *testing.T) {
	later := placement.Number{Serial: 9}
	for name, c := range map[string]struct {
		serving  placement.Number
		unsought func(float64) float64
		seconds  float64
	}{
		"nothing is lost":           {later, func(float64) float64 { return 0 }, 0},
		"no disk is unknown":        {placement.Number{}, neverSought, 0},
		"a round ends":              {later, roundFrom(10, 70), 70},
		"the round began too early": {later, roundFrom(-10, 70), 300},
		"no round ends":             {later, neverSought, 300},
	} {
		require.InDelta(t, c.seconds, secondsToSwitch(t, c.serving, c.unsought), 0, name)
	}
}

// switchedWithoutOne gives a leader and its desk just after a restore's switch, and the report of the disk that was down for that.
func switchedWithoutOne(t *testing.T) (*rollout.Leader, *rollout.Desk, duty.Report) {
	const era = 2
	s, report := prepared(t, 2)
	s.State.Pending.Searched, s.State.Pending.GivenUp.Rounds = true, 1
	s.Pending.Number.Era, s.State.Pending.Record.Number.Era, s.Pending.Unconfirmed[1] = era, era, true
	l, d := newLeader(s), newDesk(s)
	report.Serving = placement.Number{Era: era - 1, Serial: 9}
	d.Report(100, 0, report)
	exchange(100, d, l)
	require.NotNil(t, l.Step(100).Commit)
	l.Committed(100)
	d.Set(l.Snapshot())
	d.SetLosses(era, duty.NewLosses([]chunk.ID{lostChunk}, nil))
	return l, d, report
}

func TestASiteOfTheLastReleaseThatMissedARestoreIsAskedBeforeItsOrder(t *testing.T) {
	l, d, report := switchedWithoutOne(t)
	d.Report(101, 1, report)
	exchange(101, d, l)
	l.Step(101)
	require.Equal(t, []int32{1}, l.Latecomers())
	require.False(t, d.Due(1))
	require.True(t, d.Due(0), "one that was asked before the switch does not wait")
	d.SetLosses(2, duty.Losses{})
	require.True(t, d.Due(1), "the origin has got the chunk")

	_, d, report = switchedWithoutOne(t)
	d.Report(101, 1, report)
	d.Report(400, 1, report)
	require.False(t, d.Due(1))
	d.Report(401, 1, report)
	require.True(t, d.Due(1), "the chunk may be nowhere")

	_, d, report = switchedWithoutOne(t)
	report.HeedsLosses = true
	d.Report(101, 1, report)
	require.True(t, d.Due(1), "one that keeps lost chunks does not wait")
}

func TestSilencesDoNotBeginALatecomersWaitAnew(t *testing.T) {
	for name, c := range map[string]struct{ heard, silent int }{
		"blips":          {150, 8},
		"single reports": {1, 9},
		"a long outage":  {200, 1000},
	} {
		_, d, report := switchedWithoutOne(t)
		secondsUp := 0
		for second := 0; !d.Due(1); second++ {
			require.Less(t, second, 2000, name)
			now := float64(101 + second)
			if second%(c.heard+c.silent) < c.heard {
				d.Report(now, 1, report)
			}
			isUp := func(change rollout.Change) bool { return change.AP == 1 && change.Report != nil }
			if slices.ContainsFunc(d.Summary(now).Changes, isUp) {
				secondsUp++
			}
		}
		require.InDelta(t, 300, secondsUp, rollout.SilentSeconds, name)
	}
}
