package meter

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/experience"
)

type ride struct {
	*Reporter
	clock float64
	links Links
}

func newRide() *ride {
	r := &ride{links: Links{HasCellular: true}}
	r.Reporter = newReporter(func() float64 { return r.clock })
	return r
}

// pass lets seconds go by, in which so many seats stall.
func (r *ride) pass(seconds, stalled int, inRange, hasSignal bool) {
	for range seconds {
		r.clock++
		if r.links.InRange = inRange; hasSignal {
			r.links.Reads++
		}
		r.Follow(nil, r.links)
		for range stalled {
			r.Count(experience.StalledSeconds, 1)
		}
	}
}

func TestAFullBusInATunnelIsOneIncidentAtTheTunnel(t *testing.T) {
	r := newRide()
	r.Joined(4, nil)
	r.pass(10, 0, true, true)
	r.pass(20, 0, false, false)
	r.Count(experience.Stalls, 40)
	r.pass(30, 40, false, false)
	r.Joined(5, nil)
	r.pass(2, 40, true, true) // The first chunks are on their way.
	r.CountStart(25)
	r.pass(8, 0, true, true)
	report := r.Due(Situation{})
	tunnel := experience.Place{Last: 4, Next: 5, Missed: experience.NoAP}
	require.Equal(t, []experience.Incident{
		{Kind: experience.Stall, Before: 40, Lasted: 32, Count: 40, Seconds: 40 * 32, Place: tunnel, Cellular: experience.Silent},
		{Kind: experience.SlowStart, Before: 33, Lasted: 25, Count: 1, Seconds: 25, Place: tunnel, Cellular: experience.Silent},
	}, report.Incidents)

	r.PutBack(report)
	r.pass(100, 0, true, true)
	require.EqualValues(t, 100, r.Due(Situation{}).Age)
}

func TestALongTimeWithoutReportsLosesNoStalledTime(t *testing.T) {
	r := newRide()
	for range 100 {
		r.pass(30, 0, false, true)
		r.pass(10, 1, false, true)
	}
	r.CountRefusal()
	r.CountStart(9)
	report := r.Due(Situation{})
	report.Tidy()
	require.Len(t, report.Incidents, experience.MaxIncidents)
	var seconds float32
	for _, i := range report.Incidents {
		require.Equal(t, experience.Working, i.Cellular)
		seconds += i.Seconds
	}
	require.EqualValues(t, 1009, seconds)
}
