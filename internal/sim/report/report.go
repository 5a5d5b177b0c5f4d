// Package report makes the planning report of a scenario: one HTML file with the expected late share,
// the weak roads, the copies by chunk position, and what more equipment would buy.
package report

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/sim"
	"velmora.example/roadside.git/internal/sim/report/siting"
	"velmora.example/roadside.git/internal/sim/score"
	"velmora.example/roadside.git/internal/sim/tablets"
)

// Options says how to make a report.
type Options struct {
	// Name is the page's heading.
	Name string
	// SkipUpgrades leaves out what more equipment would buy, which takes six more runs.
	SkipUpgrades bool
	Market       Market
	// Progress is told of each step as it begins.
	Progress func(step string)
}

// Report is all that the page shows.
type Report struct {
	Name     string           `json:"name"`
	Physics  scenario.Physics `json:"physics"`
	Vehicles int              `json:"vehicles"`
	Titles   int              `json:"titles"`
	Result   *sim.Result      `json:"result"`
	Upgrades []Upgrade        `json:"upgrades"`
	Copies   []Copies         `json:"copies"`
	Sites    []Site           `json:"sites"`
	Roads    [][4]float32     `json:"roads"`
	// DiskShare is the part of the catalogue, in its full renditions, that the mean disk could hold.
	DiskShare   float64              `json:"disk_share"`
	Events      []Events             `json:"events"`
	Assumptions scenario.Assumptions `json:"assumptions"`

	Market   Market `json:"market"`
	Cellular Bill   `json:"cellular"`
	// Purchases are in order of their gain for their net price. Those without a price follow, in order of their gain, and then those that gain by chance.
	Purchases []Purchase `json:"purchases"`
	// Chance is the least gain that counts, and Advice what the purchases show, in a sentence or two.
	Chance float64 `json:"chance"`
	Advice string  `json:"advice,omitempty"`
	// HasPaths is false if the scenario doesn't say where its vehicles drive, so that no site can be proposed.
	HasPaths bool `json:"has_paths"`
	// NewAPs are the sites that are proposed.
	NewAPs []scenario.AP `json:"-"`
}

// Events sums up the scenario's events of one kind.
type Events struct {
	Kind scenario.EventKind `json:"kind"`
	// Targets counts the access points, origin nodes or titles that they befall.
	Targets int     `json:"targets"`
	FirstS  float64 `json:"first_s"`
}

// Site is an access point, with the chunks that were due while it was the last that a vehicle had entered.
type Site struct {
	Name     string  `json:"name"`
	District string  `json:"district"`
	Lon      float64 `json:"lon"`
	Lat      float64 `json:"lat"`
	score.Shares
}

// Copies counts the copies of each chunk of one title, in its full rendition.
type Copies struct {
	Title      string  `json:"title"`
	Rank       int     `json:"rank"`
	ByPosition []int32 `json:"by_position"`
}

// Build plans and simulates the scenario as it is, and again with each upgrade.
func Build(ctx context.Context, city *scenario.City, live *scenario.Live, opt Options) (*Report, error) {
	city = withUsualSite(*city)
	r := &Report{Name: opt.Name, Physics: city.Physics, Vehicles: len(live.Vehicles), Titles: len(city.Titles), Roads: scenario.Segments(city.Nodes, city.Roads)}
	r.DiskShare, r.Events, r.Assumptions = city.DiskShare(), sumUp(live.Events), scenario.Assumed(city, live)
	r.Market, r.HasPaths, r.Chance = opt.Market, live.HasPaths(), chanceOf(live.Views)
	r.Market.BackhaulMbps = cmp.Or(r.Market.BackhaulMbps, 2*city.BackhaulMbps)
	r.Market.Tablets = cmp.Or(r.Market.Tablets, len(live.Vehicles))
	opt.Progress("counting copies")
	in := plan.FromCity(city, false)
	if len(in.Tracks) == 0 { // All titles come with the release.
		in = plan.FromCity(city, true)
	}
	placed, err := plan.First(in)
	if err != nil {
		return nil, err
	}
	r.Copies = countCopies(city, in, placed)
	opt.Progress("simulating the scenario as it is")
	if r.Result, err = simulate(ctx, city, live); err != nil {
		return nil, err
	}
	if r.Result.ScoredChunks == 0 {
		return nil, fmt.Errorf("no chunk is due in the scored window, from %v to %v s", city.ScoreFromS, city.ScoreToS)
	}
	for i, ap := range city.APs {
		r.Sites = append(r.Sites, Site{ap.Name, city.Districts[ap.District], ap.Lon, ap.Lat, r.Result.ByAP[i]})
	}
	r.Cellular = r.billOf(r.Result)
	if opt.SkipUpgrades {
		return r, nil
	}
	model := siting.New(city, live, heldShares(city, in, placed))
	return r, buyer{r, city, live, model, opt.Progress}.tryAll(ctx)
}

// withUsualSite gives the city with its access points' median disk and backhaul as its defaults, which new sites get.
func withUsualSite(city scenario.City) *scenario.City {
	city.StorageGB, city.BackhaulMbps = city.UsualSite()
	return &city
}

// sumUp gives the kinds in the order in which they first happen.
func sumUp(events []scenario.Event) (sums []Events) {
	seen := map[scenario.Event]bool{}
	for _, e := range events {
		at := slices.IndexFunc(sums, func(sum Events) bool { return sum.Kind == e.Kind })
		if at < 0 {
			at = len(sums)
			sums = append(sums, Events{Kind: e.Kind, FirstS: e.At})
		}
		timeless := scenario.Event{Kind: e.Kind, Target: e.Target}
		if !seen[timeless] {
			seen[timeless] = true
			sums[at].Targets++
		}
	}
	return sums
}

func simulate(ctx context.Context, city *scenario.City, live *scenario.Live) (*sim.Result, error) {
	return sim.Simulate(ctx, city, live, sim.Scatter, sim.Options{Tablet: tablets.Full})
}

// countCopies counts the copies of the most popular title and of three less popular ones.
func countCopies(city *scenario.City, in *plan.Input, placed *placement.Placement) (all []Copies) {
	ranked := in.Ranked()
	for _, rank := range slices.Compact([]int{0, len(ranked) / 50, len(ranked) / 10, len(ranked) / 2}) {
		track := ranked[rank]
		copies, held := make([]int32, track.Count), chunk.NewSet(track.Count)
		for ap := range int32(len(city.APs)) {
			placed.Held(ap, &track.Track, held)
			for index := range held.All() {
				copies[index]++
			}
		}
		all = append(all, Copies{city.Titles[track.Title].Name, rank + 1, copies})
	}
	return all
}
