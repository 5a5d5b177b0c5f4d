package plan_test

import (
	"flag"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/scenario"
)

var scenarioDir = flag.String("scenario", "", "run the benchmarks on this scenario, and not on the tests' small city")

var benchCity = sync.OnceValue(func() city {
	if *scenarioDir == "" {
		return testCity()
	}
	return planned(scenario.Load(*scenarioDir))
})

func BenchmarkHeld(b *testing.B) {
	c := benchCity()
	tracks, held := c.input(false).Tracks, chunk.NewSet(1<<12)
	for i := 0; b.Loop(); i++ {
		c.first.Held(int32(i%len(c.APs)), &tracks[i%len(tracks)].Track, held)
	}
}

// reportMoved reports a change's bytes as a share of all that is placed, and the most that one
// access point fetches beside the mean.
func reportMoved(b *testing.B, in *plan.Input, incoming []int64) {
	var placed, moved float64
	for ap, capacity := range in.Capacities() {
		placed, moved = placed+float64(capacity), moved+float64(incoming[ap])
	}
	b.ReportMetric(100*moved/placed, "%-moved")
	b.ReportMetric(float64(slices.Max(incoming))*float64(len(incoming))/max(moved, 1), "most/mean")
}

func reportSizes(b *testing.B, p *placement.Placement) {
	if p == nil {
		return
	}
	largest := 0
	for _, s := range p.Shares {
		largest = max(largest, len(s.Encode()))
	}
	b.ReportMetric(float64(largest), "largest-share-B")
	b.ReportMetric(float64(len(p.Encode()))/1e6, "placement-MB")
}

// BenchmarkRepair times each step of the repair of the scenario's power cut.
func BenchmarkRepair(b *testing.B) {
	c := benchCity()
	in, fleet := c.input(false), plan.Fleet{Active: c.first, Down: make([]bool, len(c.APs))}
	for _, e := range c.live.Events {
		if e.Kind == scenario.APDown {
			fleet.Down[e.Target] = true
		}
	}
	for stage, name := range []string{plan.Approaches: "approaches", plan.Early: "early", plan.Bulk: "bulk"} {
		for more := name != ""; more; {
			r := &plan.Result{}
			b.Run(name, func(b *testing.B) {
				var err error
				for b.Loop() {
					r, err = plan.Repair(in, fleet, plan.Stage(stage))
					require.NoError(b, err)
				}
				reportMoved(b, in, r.Incoming)
				reportSizes(b, r.Placement)
			})
			if more = r.More; r.Placement != nil {
				fleet.Active = r.Placement
			}
		}
	}
}

// BenchmarkLastCopies times the look for last copies in a cut's first repair, beside the index that it includes.
func BenchmarkLastCopies(b *testing.B) {
	c := benchCity()
	fleet := plan.Fleet{Active: c.first, Down: slices.Repeat([]bool{true}, 6*len(c.APs)/100)}
	r, err := plan.Repair(c.input(false), fleet, plan.Approaches)
	require.NoError(b, err)
	active := c.first.Index()
	b.Run("index", func(b *testing.B) {
		for b.Loop() {
			r.Placement.IndexAfter(active)
		}
	})
	b.Run("keep", func(b *testing.B) {
		for b.Loop() {
			r.Placement.KeepLastCopies(active, func(int32, chunk.ID) placement.Keeping { return placement.SurelyHas })
		}
	})
}

// follow re-plans to the end of a chain.
func follow(b *testing.B, in *plan.Input, active *placement.Placement) {
	var incoming []int64
	var first *plan.Result
	var links, largest int
	for b.Loop() {
		incoming, links = make([]int64, len(in.APs)), 0
		for p, more := active, true; more; {
			r, err := plan.Replan(in, plan.Fleet{Active: p}, plan.Change{})
			require.NoError(b, err)
			if links == 0 {
				first = r
			}
			for ap := 0; r.Placement != nil && ap < len(incoming); ap++ {
				incoming[ap], largest = incoming[ap]+r.Incoming[ap], max(largest, len(r.Placement.Shares[ap].Encode()))
			}
			if p, more = r.Placement, r.More; p != nil {
				links++
			}
		}
	}
	fresh, err := plan.First(in)
	require.NoError(b, err)
	reportMoved(b, in, incoming)
	b.ReportMetric(float64(links), "links")
	b.ReportMetric(float64(largest), "largest-share-B")
	b.ReportMetric(100*first.MissAfter, "%-miss")
	b.ReportMetric(100*missShare(b, in, fresh), "%-miss-from-nothing")
}

func BenchmarkRelease(b *testing.B) { follow(b, benchCity().input(true), benchCity().first) }

// BenchmarkOneTitle plans the withdrawal of one title.
func BenchmarkOneTitle(b *testing.B) {
	c := benchCity()
	in := c.input(false)
	gone := in.Tracks[len(in.Tracks)-1].Title
	in.Tracks = slices.DeleteFunc(slices.Clone(in.Tracks), func(t plan.Track) bool { return t.Title == gone })
	for b.Loop() {
		r, err := plan.Replan(in, plan.Fleet{Active: c.first}, plan.Change{TitlesOnly: true})
		require.NoError(b, err)
		require.NotNil(b, r.Placement)
	}
}

// BenchmarkAnotherDay re-plans with the live part's contacts and views in place of history's.
func BenchmarkAnotherDay(b *testing.B) {
	c := benchCity()
	next := *c.City
	next.History = c.live.Period
	follow(b, plan.FromCity(&next, false), c.first)
}

// BenchmarkFirst plans from nothing, and judges the plan.
func BenchmarkFirst(b *testing.B) {
	c := benchCity()
	for b.Loop() {
		r, err := plan.Replan(c.input(false), plan.Fleet{}, plan.Change{})
		require.NoError(b, err)
		b.ReportMetric(100*r.MissAfter, "%-miss")
	}
}
