package rollout_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/placement"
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
