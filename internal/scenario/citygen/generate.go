package citygen

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"velmora.example/roadside.git/internal/base/draw"
	"velmora.example/roadside.git/internal/base/geo"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/audience"
	"velmora.example/roadside.git/internal/scenario/traffic"
)

const (
	streetRangesPerAP = 2.2 // length of street for each access point, in radio ranges
	apsPerPlace       = 8   // With fewer places, trips leave streets unused, and the sites crowd onto the rest.
	mostSitesInGap    = 40
)

// The city stands in the open sea, so that no map mistakes it for a real one.
var plane = geo.PlaneAt(-30, 40)

// Generate makes up the scenario.
func Generate(c Config) (*scenario.City, *scenario.Live, error) {
	if err := c.validate(); err != nil {
		return nil, nil, err
	}
	seed := draw.Seed(c.Seed)
	siteCount := int(math.Round(float64(c.APs) / (1 - c.Gaps)))
	streets, err := layOut(c.Layout, plane, float64(siteCount)*streetRangesPerAP*c.RangeM, seed.For("streets").Rand())
	if err != nil {
		return nil, nil, err
	}
	places := max(traffic.UsualPlaces, c.APs/apsPerPlace)
	model, err := traffic.NewModel(traffic.NewGraph(plane, streets.nodes, streets.roads), places, c.Focus, seed.For("traffic"))
	if err != nil {
		return nil, nil, err
	}
	// Sites follow an ordinary day, so that every kind of run has the same ones.
	survey := traffic.Day{Name: "survey", Vehicles: 5 * siteCount, Seconds: 3600}
	sites, err := model.Fleet(survey).ExactSites(siteCount, c.RangeM)
	if err != nil {
		return nil, nil, err
	}
	sites = leaveGaps(sites, c.APs, seed.For("gaps").Rand())

	catalogue := c.catalogue(seed)
	city := &scenario.City{Physics: c.physics(), Nodes: streets.nodes, Roads: streets.roads, Titles: catalogue.Titles}
	traffic.Install(city, plane, sites)
	if c.Rough {
		c.roughen(city.APs, seed.For("rough"))
	}
	covered := leaveGaps(slices.Clone(sites), int(math.Ceil((1-c.NoCellular)*float64(len(sites)))), seed.For("cellular").Rand())
	period := func(day traffic.Day, viewing audience.Viewing) scenario.Period {
		p := catalogue.Watch(model.Fleet(day).Drive(sites, c.RangeM), viewing, seed.For(day.Name))
		if c.Fading {
			fade(p.Vehicles, len(sites), seed.For("sites"), seed.For(day.Name).For("signals"))
		}
		cutCellular(p.Vehicles, sites, covered)
		return p
	}
	city.History = period(c.history())
	live := period(c.live())
	park(live.Vehicles[:int(c.Standing*float64(len(live.Vehicles)))], city.ScoreToS)
	r := seed.For(c.tonight("events")).Rand()
	dark := c.darkSites(sites, live.Vehicles, r)
	if c.Announced {
		city.Announcements = c.announceAway(dark)
	}
	if c.Announced && c.hasJam() {
		another, viewing := c.live()
		another.Name = "another"
		city.Announcements = append(city.Announcements, announceCrowds(city, period(another, viewing).Vehicles)...)
	}
	return city, &scenario.Live{Period: live, Events: c.events(len(sites), dark, r)}, nil
}

func (c Config) physics() scenario.Physics {
	p := c.Physics.Scaled(c.ChunkBytes)
	p.StorageGB = math.Round(c.DiskShare*float64(c.Titles*c.Chunks)) * float64(c.ChunkBytes) / 1e9
	p.ScoreFromS, p.ScoreToS = c.scoredFrom(), c.scoredFrom()+c.ScoredS
	return p
}

func (c Config) period(name string, seconds float64) (traffic.Day, audience.Viewing) {
	return traffic.Day{Name: c.tonight(name), Vehicles: c.Vehicles, Seconds: seconds, KnownRoutes: c.KnownRoutes},
		audience.Viewing{Seconds: seconds, ChunkS: c.Physics.ChunkS, Seats: c.Seats, Resumed: c.Resumed, StayS: c.StayS}
}

func (c Config) history() (traffic.Day, audience.Viewing) {
	day, viewing := c.period("history", c.HistoryS)
	if c.hasJam() && !c.UnseenJam {
		day.JamShare, day.JamAt = c.JamShare, c.HistoryS/2
	}
	return day, viewing
}

func (c Config) live() (traffic.Day, audience.Viewing) {
	day, viewing := c.period("live", c.scoredFrom()+c.ScoredS)
	day.Changed = c.TrafficShift
	viewing.Shifted, viewing.ShiftAt = c.PopularityShift, c.WarmupS
	viewing.Surprise = c.Surprise
	viewing.ReleaseAt, viewing.Release = c.release()
	switch c.Kind {
	case Rush, Worst:
		day.JamShare, day.JamAt = c.JamShare, c.WarmupS
	case Release:
		day.Vehicles = int(math.Ceil(nightShare * float64(c.Vehicles)))
	case Day:
		day.SetsOut = c.setsOut
	case Evening, PowerCut:
	}
	return day, viewing
}

func (c Config) events(sites int, dark []int, r *rand.Rand) (events []scenario.Event) {
	if at, ok := c.release(); ok {
		events = append(events, scenario.Event{At: at, Kind: scenario.Release})
	}
	for _, ap := range dark {
		down := c.cutAt() + math.Round(10*cutS*r.Float64())/10
		events = append(events, scenario.Event{At: down, Kind: scenario.APDown, Target: int32(ap)})
		if c.PowerBackS > 0 {
			events = append(events, scenario.Event{At: down + c.PowerBackS, Kind: scenario.APUp, Target: int32(ap)})
		}
	}
	if c.Kind == Worst {
		events = append(events, scenario.Event{At: c.cutAt() + leaderS, Kind: scenario.OriginDown})
	}
	if c.Ragged && (c.hasCut() || c.beginsAtNight()) {
		spared := slices.DeleteFunc(r.Perm(sites), func(ap int) bool {
			return slices.ContainsFunc(events, func(e scenario.Event) bool { return e.Kind == scenario.APDown && e.Target == int32(ap) })
		})
		events = append(events, c.raggedEvents(spared[:int(math.Ceil(faultyShare*float64(len(spared))))], r)...)
	}
	scenario.SortEvents(events)
	return events
}

// park has each vehicle stay at its first access point, with no route.
func park(vehicles []scenario.Vehicle, until float64) {
	for i := range vehicles {
		v := &vehicles[i]
		if len(v.Contacts) > 0 {
			v.Contacts, v.RouteKnown = v.Contacts[:1], false
			v.Contacts[0].Enter, v.Contacts[0].Leave = 0, float32(until)
		}
	}
}

// cutCellular leaves cellular only around the covered sites.
func cutCellular(vehicles []scenario.Vehicle, sites, covered []geo.Point) {
	has := map[geo.Point]bool{}
	for _, site := range covered {
		has[site] = true
	}
	for _, v := range vehicles {
		for i, c := range v.Contacts {
			if !has[sites[c.AP]] {
				v.Contacts[i].CellularFade = 1
			}
		}
	}
}

// leaveGaps removes patches of sites until only keep are left.
func leaveGaps(sites []geo.Point, keep int, r *rand.Rand) []geo.Point {
	size := min(max(mostSitesInGap, keep/200), 1+keep/20)
	for len(sites) > keep {
		gap := patch(sites, min(size, len(sites)-keep), r)
		slices.Sort(gap)
		for _, site := range slices.Backward(gap) {
			sites = slices.Delete(sites, site, site+1)
		}
	}
	return sites
}

// patch gives the sites nearest to a random one.
func patch(sites []geo.Point, size int, r *rand.Rand) []int {
	return around(sites[r.IntN(len(sites))], sites, size, r)
}

func around(centre geo.Point, sites []geo.Point, size int, r *rand.Rand) []int {
	order := r.Perm(len(sites))
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(centre.Distance(sites[a]), centre.Distance(sites[b])) })
	return order[:size]
}
