package journey

import (
	"math"
	"math/rand/v2"
	"slices"

	"velmora.example/roadside.git/internal/base/geo"
	"velmora.example/roadside.git/internal/base/minheap"
	"velmora.example/roadside.git/internal/base/parallel"
	"velmora.example/roadside.git/internal/scenario"
)

const (
	rangeM = 100 // of an access point's radio
	stepM  = 20  // between the points at which a road is checked for range
	pace   = 0.7 // of the speed limit

	destinations = 256
	// Below wellMeasured contacts for each access point, the whole city gets trips from its roads.
	// Above it, only the access points with fewer than fewContacts do.
	wellMeasured, fewContacts = 30, 2
	// plainContactS is the length of a contact where there is no road to go by.
	plainContactS = 20
)

// Site is where an access point stands.
type Site struct{ Lon, Lat float64 }

type point struct{ x, y float64 }

// Roads is a road graph with access points beside it. The graph may be empty.
type Roads struct {
	sites []Site
	nodes []scenario.Node
	roads []scenario.Road
}

// NewRoads gathers a city's map. The roads must name junctions that exist.
func NewRoads(sites []Site, nodes []scenario.Node, roads []scenario.Road) *Roads {
	return &Roads{sites, nodes, roads}
}

// WellMeasured reports whether so many contacts tell how a city of so many access points drives.
func WellMeasured(contacts float64, aps int) bool { return contacts >= wellMeasured*float64(aps) }

// fillIn gives the trips that stand in for missing measurements.
func (g *Roads) fillIn(contacts []float64) []Trip {
	var starts []int32
	total := 0.0
	for ap, n := range contacts {
		if total += n; n < fewContacts {
			starts = append(starts, int32(ap))
		}
	}
	if WellMeasured(total, len(contacts)) {
		return g.drive(starts, 600)
	}
	starts = starts[:0]
	for i := range max(2*len(contacts), 500) {
		starts = append(starts, int32(i%len(contacts)))
	}
	return g.drive(starts, 3600)
}

// drive gives a trip from each of these access points, by quickest routes from one random
// destination to the next. One that is beside no road leads to others at random.
func (g *Roads) drive(starts []int32, seconds float32) []Trip {
	if len(starts) == 0 {
		return nil
	}
	cover, beside := g.cover()
	into := make([][]int32, len(g.nodes))
	for id, road := range g.roads {
		into[road.To] = append(into[road.To], int32(id))
	}
	covered := slices.DeleteFunc(slices.Clone(beside), func(road int32) bool { return road < 0 })
	routes := parallel.Map(min(destinations, len(covered), 8+len(starts)/8), func(i int) []int32 {
		r := rand.New(rand.NewPCG(uint64(i), 2))
		return g.routesTo(g.roads[covered[r.IntN(len(covered))]].To, into)
	})
	return parallel.Map(len(starts), func(i int) Trip {
		r := rand.New(rand.NewPCG(uint64(i), 3))
		if beside[starts[i]] >= 0 {
			return g.follow(r, beside[starts[i]], routes, cover, seconds)
		}
		trip := Trip{{AP: starts[i], Leave: plainContactS}}
		for now := float32(plainContactS); now < seconds && len(covered) == 0; now += plainContactS {
			trip = append(trip, scenario.Contact{AP: r.Int32N(int32(len(g.sites))), Enter: now, Leave: now + plainContactS})
		}
		return trip
	})
}

func (g *Roads) follow(r *rand.Rand, road int32, routes, cover [][]int32, seconds float32) (trip Trip) {
	route, now := routes[r.IntN(len(routes))], float32(0)
	for road >= 0 && now < seconds {
		step := float32(g.seconds(road)) / float32(len(cover[road]))
		for _, ap := range cover[road] {
			if last := len(trip) - 1; last >= 0 && trip[last].AP == ap && trip[last].Leave == now {
				trip[last].Leave += step
			} else if ap >= 0 {
				trip = append(trip, scenario.Contact{AP: ap, Enter: now, Leave: now + step})
			}
			now += step
		}
		at := g.roads[road].To
		for try := 0; try < 8 && route[at] < 0; try++ {
			route = routes[r.IntN(len(routes))]
		}
		road = route[at]
	}
	return trip
}

func (g *Roads) seconds(road int32) float64 {
	return max(g.roads[road].LengthM, 1) / (max(g.roads[road].SpeedKmh, 1) / 3.6 * pace)
}

// cover gives the nearest access point in range, or -1, at each step of each road, and a road
// that each access point is beside, or -1.
func (g *Roads) cover() (cover [][]int32, beside []int32) {
	stray := geo.Strays(g.sites, func(s Site) geo.Position { return geo.Position(s) })
	inCity := g.sites[max(0, slices.Index(stray, false))]
	metresPerLon := 111320 * math.Cos(inCity.Lat*math.Pi/180)
	project := func(lon, lat float64) point { return point{lon * metresPerLon, lat * 110574} }
	cellOf := func(p point) [2]int { return [2]int{int(math.Floor(p.x / rangeM)), int(math.Floor(p.y / rangeM))} }
	near := map[[2]int][]int32{}
	for ap, s := range g.sites {
		cell := cellOf(project(s.Lon, s.Lat))
		for i := 0; i < 9 && s != (Site{}); i++ {
			around := [2]int{cell[0] + i%3 - 1, cell[1] + i/3 - 1}
			near[around] = append(near[around], int32(ap))
		}
	}
	cover = parallel.Map(len(g.roads), func(id int) []int32 {
		from, to := g.nodes[g.roads[id].From], g.nodes[g.roads[id].To]
		steps := slices.Repeat([]int32{-1}, 1+int(min(max(g.roads[id].LengthM, 0)/stepM, 1000)))
		for i := range steps {
			f := (float64(i) + 0.5) / float64(len(steps))
			p, within := project(from.Lon+f*(to.Lon-from.Lon), from.Lat+f*(to.Lat-from.Lat)), float64(rangeM)
			for _, ap := range near[cellOf(p)] {
				q := project(g.sites[ap].Lon, g.sites[ap].Lat)
				if d := math.Hypot(p.x-q.x, p.y-q.y); d < within {
					steps[i], within = ap, d
				}
			}
		}
		return steps
	})
	beside = slices.Repeat([]int32{-1}, len(g.sites))
	for id, steps := range cover {
		for _, ap := range steps {
			if ap >= 0 && (beside[ap] < 0 || g.roads[id].SpeedKmh > g.roads[beside[ap]].SpeedKmh) {
				beside[ap] = int32(id)
			}
		}
	}
	return cover, beside
}

// routesTo gives each junction's next road on the quickest route to one junction, or -1.
func (g *Roads) routesTo(destination int32, into [][]int32) []int32 {
	next, best := slices.Repeat([]int32{-1}, len(g.nodes)), slices.Repeat([]float64{math.Inf(1)}, len(g.nodes))
	best[destination] = 0
	var open minheap.Queue[int32]
	for open.Push(0, destination); open.Len() > 0; {
		seconds, node := open.Pop()
		if seconds > best[node] {
			continue
		}
		for _, road := range into[node] {
			if from, s := g.roads[road].From, seconds+g.seconds(road); s < best[from] {
				best[from], next[from] = s, road
				open.Push(s, from)
			}
		}
	}
	return next
}
