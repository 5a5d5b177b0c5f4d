package control_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/citygen"
	"velmora.example/roadside.git/internal/sim"
	"velmora.example/roadside.git/internal/sim/control"
)

func TestFaultySitesDoNotKeepARepairFromEnding(t *testing.T) {
	city, live := generate(t, func(c *citygen.Config) { c.Kind, c.ScoredS = "powercut", 600 })
	// Slow sites have a part of the reserve, so the others cover a smaller cut.
	live.Events = live.Events[:8]
	lost := live.Events[0].Target
	var survivors []int32
	for ap := range int32(len(city.APs)) {
		if !slices.ContainsFunc(live.Events, func(e scenario.Event) bool { return e.Target == ap }) {
			survivors = append(survivors, ap)
		}
	}
	city.APs[survivors[0]].StorageGB = 0
	city.APs[survivors[1]].StorageGB /= 100
	const afterTheCut = eventAt + 61
	for i, ap := range survivors[2:12] {
		// The first is cut off, and the rest need minutes for a chunk.
		live.Events = append(live.Events, scenario.Event{At: afterTheCut, Kind: scenario.Backhaul, Target: ap, Value: 0.02 * float64(i)})
	}
	live.Events = append(live.Events, scenario.Event{At: afterTheCut, Kind: scenario.APWiped, Target: lost})

	r := simulate(t, city, live, control.Options{})
	require.NotNil(t, r.RepairFullS)
	require.LessOrEqual(t, *r.RepairEarlyS, 600.0)
	require.LessOrEqual(t, *r.RepairFullS-r.GraceWaitS, 1200.0)
}

// slowRelease runs a release whose links take over ten minutes, with further events.
func slowRelease(t *testing.T, opt control.Options, events ...scenario.Event) *sim.Result {
	city, live := generate(t, func(c *citygen.Config) {
		c.Kind, c.Vehicles, c.Titles, c.DiskShare, c.ScoredS = "release", 5, 150, 0.1, 3000
	})
	for ap := range city.APs {
		city.APs[ap].BackhaulMbps = 5
	}
	live.Events = append(live.Events, events...)
	return simulate(t, city, live, opt)
}

func TestEarlyChunksWaitForNoRelease(t *testing.T) {
	var steady []scenario.Event
	for i := range int32(8) {
		steady = append(steady, scenario.Event{At: 400 + 200*float64(i), Kind: scenario.APDown, Target: 20 * i})
	}
	faults := map[string][]scenario.Event{
		"one early loss":  {{At: 300, Kind: scenario.APDown, Target: 7}},
		"loss after loss": steady,
		"a slow site":     {{At: 300, Kind: scenario.Backhaul, Target: 7, Value: 0.3}},
		"a wiped site":    {{At: 900, Kind: scenario.APDown, Target: 7}, {At: 1300, Kind: scenario.APWiped, Target: 7}},
	}
	for form, opt := range map[string]control.Options{"chain": {}, "one placement": {Reserve: 0.4}} {
		usual := slowRelease(t, opt)
		for name, events := range faults {
			t.Run(form+", "+name, func(t *testing.T) {
				t.Parallel()
				r := slowRelease(t, opt, events...)
				require.NotNil(t, r.EarlyShortS)
				assert.Positive(t, *r.EarlyShortS)
				assert.LessOrEqual(t, *r.EarlyShortS, 400.0)
				assert.LessOrEqual(t, *r.RolloutS, *usual.RolloutS*1.1, "what was filled for the release is kept")
			})
		}
	}
}

// A round of the bulk can drop a stand-in for an early copy that it asks for, and that is then let off.
func TestEarlyChunksThatTheBulkGivesUpDoNotWaitForIt(t *testing.T) {
	events := []scenario.Event{{At: 300, Kind: scenario.Backhaul, Target: 100, Value: 2.6}}
	for ap := range int32(12) {
		events = append(events, scenario.Event{At: 300, Kind: scenario.APDown, Target: ap})
	}
	r := slowRelease(t, control.Options{}, events...)
	require.LessOrEqual(t, *r.EarlyShortS, *r.RepairEarlyS, "no later shortage lasts longer than that of the cut itself")
}
