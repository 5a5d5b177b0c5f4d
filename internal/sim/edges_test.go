package sim_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/citygen"
	"velmora.example/roadside.git/internal/sim"
	"velmora.example/roadside.git/internal/sim/tablets"
)

var ourTablet = sim.Options{Tablet: tablets.Full}

func TestAViewThatTheRunEndsBeforeItPlaysHasItsRealStartWait(t *testing.T) {
	city, live := district(t, func(c *citygen.Config) { c.Physics.StartupS = 30 })
	live.Views = slices.DeleteFunc(live.Views, func(v scenario.View) bool { return v.Start > city.ScoreToS-10 })
	require.Greater(t, live.Views[len(live.Views)-1].Start, city.ScoreToS-city.StartupS)
	require.Less(t, simulate(t, city, live, "everything", ourTablet).StartWaitP99S, city.StartupS)
}

func TestDistrictsWithoutCellularAreTabletsWithoutIt(t *testing.T) {
	city, live := district(t, nil)
	city.CellularDistrictMbps = 0
	noDistricts := simulate(t, city, live, sim.Scatter, ourTablet)
	city.CellularLinkMbps = 0
	require.Equal(t, simulate(t, city, live, sim.Scatter, ourTablet), noDistricts)
}

func TestViewersAndFillingShareTheOriginsLink(t *testing.T) {
	city, live := district(t, func(c *citygen.Config) { c.Physics.OriginMbps, c.WarmupS = 100, 0 })
	for title := range int32(20) {
		live.Events = append(live.Events, scenario.Event{Kind: scenario.Republish, Target: title})
	}
	// The floors count only whole transfers. The ceiling also counts the part in time of those that end later.
	whole, sent := map[bool]float64{}, 0.0
	for _, row := range logOf(t, city, live, sim.Scatter) {
		kind, start, end, from := row[0], number(t, row[1]), number(t, row[2]), row[8]
		if from != "" || !slices.Contains([]string{"fill", "pull", "cellular"}, kind) {
			continue
		}
		bytes := number(t, row[7])
		if end <= city.ScoreToS {
			whole[kind == "fill"] += bytes
			sent += bytes
		} else if start < city.ScoreToS {
			sent += bytes * (city.ScoreToS - start) / (end - start)
		}
	}
	capacity := scenario.BytesPerSecond(city.OriginMbps) * city.ScoreToS
	require.Greater(t, whole[true], 0.1*capacity)
	require.Greater(t, whole[true]+whole[false], 0.9*capacity)
	require.Less(t, sent, capacity)
}

func TestAWipedCacheLosesWhatItHadPulled(t *testing.T) {
	city, live := district(t, nil)
	for at := 0.0; at < city.ScoreToS; at++ {
		for ap := range int32(len(city.APs)) {
			live.Events = append(live.Events, scenario.Event{At: at + 0.99, Kind: scenario.APWiped, Target: ap})
		}
	}
	for ap := range city.APs {
		city.APs[ap].BackhaulMbps = 1000
	}
	require.Greater(t, simulate(t, city, live, "lru", ourTablet).PlacementMissShare, 0.999)
}

func TestRepairEndsThoughAnAccessPointIsCutOff(t *testing.T) {
	city, live := district(t, nil)
	live.Events = []scenario.Event{{At: 10, Kind: scenario.Backhaul, Target: 1}, {At: 120, Kind: scenario.APDown, Target: 0}}
	r := simulate(t, city, live, sim.Scatter, ourTablet)
	require.NotNil(t, r.RepairEarlyS)
	require.NotNil(t, r.RepairFullS)
}

func TestARepublishThatIsUnderWayIsNotTakenForTheRelease(t *testing.T) {
	const releaseAt = 30
	city, live := district(t, func(c *citygen.Config) { c.WarmupS, c.ScoredS = 0, 60 })
	city.Titles[0].Status = scenario.StatusNew
	live.Views = slices.DeleteFunc(live.Views, func(v scenario.View) bool { return v.Title == 0 })
	live.Events = []scenario.Event{{At: 10, Kind: scenario.Republish, Target: 1}, {At: releaseAt, Kind: scenario.Release}}
	r := simulate(t, city, live, sim.Scatter, ourTablet)
	require.NotNil(t, r.RolloutS)
	require.InDelta(t, r.Placements[len(r.Placements)-1].ActiveS-releaseAt, *r.RolloutS, 1)
}
