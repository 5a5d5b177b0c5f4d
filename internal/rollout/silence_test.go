package rollout_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/rollout"
)

func always(host string) func(int) []string {
	return func(int) []string { return []string{host} }
}

// clients gives so many new hosts in each second.
func clients(many int) func(int) []string {
	return func(second int) (hosts []string) {
		for i := range many {
			hosts = append(hosts, fmt.Sprint("client", second*many+i))
		}
		return hosts
	}
}

// Of 1,000 access points, the first is silent from 60 s on, and the node has a fault from 55 s to 100 s.
func TestSilenceProvesNothingWhileANodeIsHardOfHearing(t *testing.T) {
	const aps, began, faultAt, silentAt, mendedAt = 1000, 100, 55, 60, 100
	for name, c := range map[string]struct {
		// turnsAway gives the hosts that are turned away in one second of the fault.
		turnsAway func(second int) []string
		// unplaced is for a node that does not say where its access points call from.
		unplaced bool
		// late access points are heard only every 5 s during the fault.
		late           int32
		earliest, last int
	}{
		"no fault":                    {earliest: silentAt + 6, last: silentAt + 8},
		"a few lossy links":           {late: 3, earliest: silentAt + 6, last: silentAt + 8},
		"one client is turned away":   {turnsAway: always("client"), earliest: silentAt + 6, last: silentAt + 8},
		"another site is turned away": {turnsAway: always("site1"), earliest: silentAt + 6, last: silentAt + 8},
		"a trickle is turned away":    {turnsAway: clients(1), earliest: silentAt + 6, last: silentAt + 8},
		"its own site is turned away": {turnsAway: always("site0"), earliest: mendedAt + 30, last: mendedAt + 40},
		"its site is not known":       {turnsAway: always("client"), unplaced: true, earliest: mendedAt + 30, last: mendedAt + 40},
		"short of room":               {turnsAway: clients(2), earliest: mendedAt + 30, last: mendedAt + 40},
		"short of processors":         {late: 50, earliest: mendedAt + 30, last: mendedAt + 40},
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
					if silent || waiting {
						continue
					}
					d.Report(now, ap, report)
					if !c.unplaced {
						d.CallsFrom(ap, fmt.Sprint("site", ap))
					}
				}
				if faulty && c.turnsAway != nil {
					d.TurnedAway(now, c.turnsAway(second))
				}
				exchange(now, d, l)
				l.Step(now)
			}
			require.Equal(t, rollout.Down, l.Member(0).Health)
			require.Greater(t, second, c.earliest)
		})
	}
}

func TestEachLeaderIsToldOnceWhereAnAccessPointCallsFrom(t *testing.T) {
	s, report := prepared(t, 10)
	l, d := newLeader(s), rollout.NewDesk(1, nil)
	told := func(now float64, host string) string {
		d.Report(now, 0, report)
		d.CallsFrom(0, host)
		summary := d.Summary(now)
		d.Ack(l.Summary(now, &summary))
		return summary.Hosts[0]
	}
	require.Equal(t, "here", told(100, "here"))
	require.Empty(t, told(101, "here"))
	require.Equal(t, "there", told(102, "there"))
	l = newLeader(s)
	require.Empty(t, told(103, "there"))
	require.Equal(t, "there", told(104, "there"))
}

func TestSilenceProvesNothingWhileANodeHasNoRoomForAnybody(t *testing.T) {
	s, report := prepared(t, 10)
	report.PendingMissing = 1
	l, d := newLeader(s), rollout.NewDesk(1, nil)
	for now := 100.0; now < 200; now++ {
		for ap := range int32(10) {
			if ap > 0 || now < 150 {
				d.Report(now, ap, report)
				d.CallsFrom(ap, fmt.Sprint("site", ap))
			}
		}
		if now >= 152 {
			d.TurnedAway(now, []string{"its new address"})
			d.Full(now)
		}
		exchange(now, d, l)
		l.Step(now)
		require.NotEqual(t, rollout.Down, l.Member(0).Health)
	}
}

// The second of two desks falls silent at 150 s, and the first loses word of one of its ten access points.
func TestOnlyASiteThatHangsUpAsADeskFallsSilentMayHaveMovedThere(t *testing.T) {
	const cutAt = 150
	for name, c := range map[string]struct {
		hangsUp                  bool
		silentAt, earliest, last float64
	}{
		"it moves at the cut":                     {true, cutAt, 35, 45},
		"it moves just before the node gives up":  {true, cutAt + rollout.CutOffSeconds, 35, 45},
		"it loses power at the cut":               {false, cutAt, 6, 8},
		"it is stopped long after the node's cut": {true, cutAt + 30, 6, 8},
	} {
		t.Run(name, func(t *testing.T) {
			s, report := prepared(t, 10)
			report.PendingMissing = 1
			l, d, other := newLeader(s), rollout.NewDesk(1, nil), rollout.NewDesk(2, nil)
			now := 100.0
			for ; l.Member(0).Health != rollout.Down && now < 300; now++ {
				for ap := range int32(10) {
					if ap > 0 || now <= c.silentAt {
						d.Report(now, ap, report)
					}
				}
				if c.hangsUp && now == c.silentAt {
					d.HungUp(0)
				}
				exchange(now, d, l)
				if now <= cutAt {
					exchange(now, other, l)
				}
				l.Step(now)
			}
			require.GreaterOrEqual(t, now-c.silentAt, c.earliest)
			require.LessOrEqual(t, now-c.silentAt, c.last)
		})
	}
}
