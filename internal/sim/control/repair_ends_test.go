package control_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/citygen"
	"velmora.example/roadside.git/internal/sim"
	"velmora.example/roadside.git/internal/sim/tablets"
)

var cities = flag.Uint64("cities", 8, "how many seeded cities TestRepairEnds cuts")

// crampedCity gives a small street city with full disks. From one to about a tenth of its access points
// lose power, and up to six others are left with 2% to 30% of their backhaul.
func crampedCity(t *testing.T, seed uint64) (*scenario.City, *scenario.Live) {
	r := rand.New(rand.NewPCG(seed, 0))
	cfg := citygen.Default(30 + r.IntN(40)).Street()
	cfg.Seed, cfg.Kind, cfg.Vehicles = seed, citygen.PowerCut, 20
	cfg.Titles, cfg.Chunks, cfg.ChunkBytes = 20+r.IntN(30), 40+r.IntN(80), 12_000
	cfg.HistoryS, cfg.WarmupS, cfg.ScoredS = 600, 10, 90
	city, live, err := citygen.Generate(cfg)
	require.NoError(t, err)

	smallCut := seed%3 == 2 // The disks have room for such a repair.
	if smallCut {
		firstLoss := slices.IndexFunc(live.Events, func(e scenario.Event) bool { return e.Kind == scenario.APDown })
		live.Events = live.Events[:firstLoss+1]
	}
	sound := slices.DeleteFunc(r.Perm(len(city.APs)), func(ap int) bool {
		return slices.ContainsFunc(live.Events, func(e scenario.Event) bool { return int(e.Target) == ap })
	})
	last := live.Events[len(live.Events)-1].At
	slowed, lost := 1+r.IntN(5), r.IntN(len(city.APs)/25+1)
	if smallCut {
		lost = 0
	}
	for i, ap := range sound[:slowed+lost] {
		e := scenario.Event{At: last, Kind: scenario.APDown, Target: int32(ap)}
		if i < slowed {
			e.Kind, e.Value = scenario.Backhaul, city.APs[ap].BackhaulMbps*(0.02+0.28*r.Float64())
		}
		live.Events = append(live.Events, e)
	}
	return city, live
}

// Run it with -cities 1000 after a change to the planner's repair, or to the leader.
func TestRepairEnds(t *testing.T) {
	const mostPlacements, mostSeconds = 150, 24 * 3600
	for seed := range *cities {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			city, live := crampedCity(t, seed)
			ctx, giveUp := context.WithCancel(t.Context())
			defer giveUp()
			activated, whole := map[history.Hash]bool{}, false
			opt := sim.Options{Tablet: tablets.Full}
			opt.Control.GraceSeconds = 120
			opt.Control.History = func(e history.Event) {
				whole = whole || e.Kind == history.Repaired
				if e.Kind == history.Activated {
					activated[e.Digest] = true
				}
				if len(activated) > mostPlacements {
					giveUp()
				}
			}
			opt.Progress = func(now float64) {
				if now > mostSeconds {
					giveUp()
				}
			}
			r, err := sim.Simulate(ctx, city, live, sim.Scatter, opt)
			require.NoError(t, err, "the repair does not end")
			require.Zero(t, r.Violations)
			short := plan.Short(r.Last, r.Last.Unconfirmed)
			t.Logf("%d placements, %d copies short, %d early; done: %t", len(r.Placements), short.Copies, short.EarlyCopies, whole)
		})
	}
}
