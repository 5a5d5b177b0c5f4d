package rollout_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/rollout"
)

// Of 1,000 access points, the first is silent from 60 s on, and the node has a fault from 55 s to 100 s.
func TestSilenceProvesNothingWhileANodeIsHardOfHearing(t *testing.T) {
	const aps, began, faultAt, silentAt, mendedAt = 1000, 100, 55, 60, 100
	for name, c := range map[string]struct {
		turnsAway bool
		// late access points are heard only every 5 s during the fault.
		late           int32
		earliest, last int
	}{
		"no fault":            {earliest: silentAt + 6, last: silentAt + 8},
		"a few lossy links":   {late: 3, earliest: silentAt + 6, last: silentAt + 8},
		"short of room":       {turnsAway: true, earliest: mendedAt + 30, last: mendedAt + 40},
		"short of processors": {late: 50, earliest: mendedAt + 30, last: mendedAt + 40},
	} {
		t.Run(name, func(t *testing.T) {
			s, report := prepared(t, aps)
			report.PendingMissing = 1
			l, d := newLeader(s), rollout.NewDesk(1, nil)
			second := 0
			for ; l.Member(0).Health != rollout.Down && second <= c.last; second++ {
				now := float64(began + second)
				faulty := faultAt <= second && second < mendedAt
				for ap := range int32(aps) {
					silent := ap == 0 && second >= silentAt
					waiting := faulty && ap >= aps-c.late && second%5 != 0
					if !silent && !waiting {
						d.Report(now, ap, report)
					}
				}
				if faulty && c.turnsAway {
					d.TurnedAway(now)
				}
				exchange(now, d, l)
				l.Step(now)
			}
			require.Equal(t, rollout.Down, l.Member(0).Health)
			require.Greater(t, second, c.earliest)
		})
	}
}
