package traffic

import (
	"errors"
	"math"
	"math/rand/v2"

	"velmora.example/roadside.git/internal/base/draw"
	"velmora.example/roadside.git/internal/base/parallel"
)

// UsualPlaces is how many places a city of 12,000 access points needs, for trips to use most of its streets.
const UsualPlaces = 1500

const (
	mostJunctions = 40_000 // A larger map gets fewer places, since each has a signpost at every junction.
	tripScaleM    = 4000   // a place this much further away draws 1/e as many trips
	detourShare   = 0.35   // how much dearer than its driving time a road may seem
)

// Model makes up traffic on a road graph. Vehicles drive from place to place, drawn to popular and
// near ones, on roughly the quickest way.
type Model struct {
	graph *Graph
	focus float64
	seed  draw.Seed
	// places are the junctions where trips begin and end, and signs lead to each.
	places []int32
	signs  [][]int32
	// usual is the demand that history sees, and changed is an unrelated one.
	usual, changed demand
}

// demand says how vehicles choose places.
type demand struct {
	seed  draw.Seed
	start draw.Urn
	next  []draw.Urn // for each place, where to go from there
}

// NewModel prepares the routes between about so many places, which are spread over the graph. focus is
// how strongly trips are drawn downtown, where 1 is an ordinary city.
func NewModel(graph *Graph, places int, focus float64, seed draw.Seed) (*Model, error) {
	core := graph.Core()
	if len(core) < 2 {
		return nil, errors.New("the map has no two junctions with a way there and back")
	}
	seed.For("places").Rand().Shuffle(len(core), func(i, j int) { core[i], core[j] = core[j], core[i] })
	m := &Model{graph: graph, focus: focus, seed: seed, places: core[:min(len(core), places, 2+places*mostJunctions/len(graph.Points))]}
	m.signs = make([][]int32, len(m.places))
	parallel.For(len(m.places), func(place int) {
		taste := seed.For("routes").Item(place)
		m.signs[place] = graph.signposts(m.places[place], func(road int32) float64 {
			return graph.seconds(road) * (1 + detourShare*taste.Item(int(road)).Share())
		})
	})
	m.usual, m.changed = m.newDemand(seed.For("usual")), m.newDemand(seed.For("changed"))
	return m, nil
}

// newDemand draws each place's pull, which is strongest around a random downtown.
func (m *Model) newDemand(seed draw.Seed) demand {
	r, count := seed.Rand(), len(m.places)
	downtown := r.IntN(count)
	pull := make([]float64, count)
	for place := range pull {
		pull[place] = math.Exp(r.NormFloat64()) * math.Pow(1+4*math.Exp(-m.distance(place, downtown)/tripScaleM), m.focus)
	}
	d := demand{seed: seed, start: draw.NewUrn(count, func(place int) float64 { return pull[place] })}
	for from := range count {
		d.next = append(d.next, draw.NewUrn(count, func(to int) float64 {
			if to == from {
				return 0
			}
			// Very short trips are walked.
			scaled := m.distance(from, to) / tripScaleM
			return pull[to] * (scaled*math.Exp(-scaled) + 1e-12)
		}))
	}
	return d
}

func (m *Model) distance(from, to int) float64 {
	return m.graph.Points[m.places[from]].Distance(m.graph.Points[m.places[to]])
}

// An itinerary is the roads that a vehicle takes, up to the place that it has reached.
type itinerary struct {
	model   *Model
	place   int
	roads   []int32
	seconds float64 // at the roads' full speed
}

func (it *itinerary) driveTo(place int) {
	m := it.model
	for node := m.places[it.place]; node != m.places[place]; {
		road := m.signs[place][node]
		it.roads, it.seconds = append(it.roads, road), it.seconds+m.graph.seconds(road)
		node = m.graph.roads[road].To
	}
	it.place = place
	it.seconds++ // so that an itinerary on roads of no length ends too
}

// wander adds trips until the itinerary lasts the given time.
func (it *itinerary) wander(d *demand, r *rand.Rand, seconds float64) {
	for it.seconds < seconds {
		it.driveTo(d.next[it.place].Draw(r))
	}
}
