package sim_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/citygen"
	"velmora.example/roadside.git/internal/sim"
)

// roomy gives a district whose disks hold its catalogue as many times over as a city's do.
func roomy(t *testing.T) (*scenario.City, *scenario.Live) {
	return district(t, func(c *citygen.Config) {
		c.APs, c.Vehicles = 1000, 1500
		c.DiskShare, c.ScoredS = 0.06, 120
	})
}

func originOnly() sim.Options {
	options := ourTablet
	options.OriginOnly = true
	return options
}

func TestNeighboursTakeTheOriginOffTheViewersPath(t *testing.T) {
	city, live := roomy(t)
	ours, alone := simulate(t, city, live, sim.Scatter, ourTablet), simulate(t, city, live, sim.Scatter, originOnly())
	require.Less(t, ours.OriginEgressLoad, alone.OriginEgressLoad/3)
	require.Less(t, ours.LateShare, alone.LateShare+0.01)
}

func TestViewsInProgressOutliveTheOrigin(t *testing.T) {
	city, live := roomy(t)
	for node := range int32(3) {
		live.Events = append(live.Events, scenario.Event{At: 60, Kind: scenario.OriginDown, Target: node})
	}
	options := []sim.Options{ourTablet, originOnly()}
	options[0].StopWithViewers, options[1].StopWithViewers = true, true
	ours, alone := simulate(t, city, live, sim.Scatter, options[0]), simulate(t, city, live, sim.Scatter, options[1])
	require.Less(t, ours.StallShare, alone.StallShare/3)
}

func TestNoNeighbourSendsMoreThanItsUplinkOrWithoutPower(t *testing.T) {
	const from, slowMbps = 100.5, 2
	city, live := roomy(t)
	isDead, isSlow := map[string]bool{}, map[string]bool{}
	for ap := int32(0); int(ap) < len(city.APs); ap += 10 {
		live.Events = append(live.Events,
			scenario.Event{At: from, Kind: scenario.APDown, Target: ap},
			scenario.Event{At: from, Kind: scenario.Backhaul, Target: ap + 1, Value: slowMbps})
		isDead[city.APs[ap].Name], isSlow[city.APs[ap+1].Name] = true, true
	}
	sent := map[string]float64{}
	for _, row := range logOf(t, city, live, sim.Scatter) {
		kind, end, sender := row[0], number(t, row[2]), row[8]
		if kind == "pull" && sender != "" && end > from+0.001 {
			require.False(t, isDead[sender], "%v", row)
			sent[sender] += number(t, row[7])
		}
	}
	require.NotEmpty(t, sent)
	for sender, bytes := range sent {
		mbps := city.BackhaulMbps
		if isSlow[sender] {
			mbps = slowMbps
		}
		require.Less(t, bytes, scenario.BytesPerSecond(mbps)*(city.ScoreToS-from)+float64(city.ChunkBytes), sender)
	}
}
