package traffic

import (
	"fmt"
	"math/rand/v2"

	"velmora.example/roadside.git/internal/base/draw"
)

const (
	busShare     = 0.25
	busesPerLine = 20
	busLegs      = 4
	habitShare   = 0.5 // of other vehicles: those that take the same trips every day
	headStartS   = 900 // vehicles set out up to this long before time 0
	waitsPerKm   = 0.6 // at lights and stops
	meanWaitS    = 12
	slowestPace  = 0.7 // a vehicle drives at this share of the roads' speed, or up to all of it
)

// Day describes one period of a model's traffic.
type Day struct {
	// Name tells days apart. A vehicle keeps its name, its line and its habits on every day.
	Name     string
	Vehicles int
	Seconds  float64
	// KnownRoutes is the share of vehicles whose route is known, buses first.
	KnownRoutes float64
	// Changed is the share of vehicles that follow another demand than the usual one.
	Changed float64
	// JamShare of the vehicles crowd onto one corridor from time JamAt, and all traffic there crawls.
	JamShare, JamAt float64
	// SetsOut, if not nil, gives the time by which each vehicle is on the road. Otherwise all are by time 0.
	SetsOut func(vehicle int) float64
}

// Fleet gives the vehicles of a day.
func (m *Model) Fleet(day Day) Fleet {
	var jam *corridor
	if day.JamShare > 0 {
		jam = m.newCorridor(day.JamAt)
	}
	return Fleet{Count: day.Vehicles, Seconds: day.Seconds, Vehicle: func(i int) Vehicle { return m.vehicle(day, jam, i) }}
}

func (m *Model) vehicle(day Day, jam *corridor, i int) Vehicle {
	self := m.seed.For("vehicles").Item(i)
	today := self.For(day.Name).Rand()
	kind := self.For("kind").Share()
	d := &m.usual
	if self.For("changed").Share() < day.Changed {
		d = &m.changed
	}
	pace, start := slowestPace+(1-slowestPace)*today.Float64(), -headStartS*today.Float64()
	if day.SetsOut != nil {
		start += day.SetsOut(i)
	}
	var route *itinerary
	switch {
	case self.For("jam").Share() < day.JamShare:
		route, start = jam.approach(d, today, pace)
		route.wander(d, today, day.Seconds-start)
	case kind < busShare:
		line := d.seed.For("lines").Item(i / int(busesPerLine/busShare))
		route = m.busLine(d, line, today.IntN(busLegs), day.Seconds-start)
	default:
		choices := today
		if self.For("habit").Share() < habitShare {
			choices = self.For("trips").Rand()
		}
		route = &itinerary{model: m, place: d.start.Draw(choices)}
		route.wander(d, choices, day.Seconds-start)
	}
	return Vehicle{
		Name: fmt.Sprint("v", i), RouteKnown: kind < day.KnownRoutes,
		Paths: []Path{m.drive(route.roads, start, pace, jam, today)},
	}
}

// busLine goes back and forth between the two ends of a line, by way of a place between them.
func (m *Model) busLine(d *demand, line draw.Seed, firstLeg int, seconds float64) *itinerary {
	r := line.Rand()
	first := d.start.Draw(r)
	middle := d.next[first].Draw(r)
	stops := [busLegs]int{first, middle, d.next[middle].Draw(r), middle}
	route := &itinerary{model: m, place: stops[firstLeg]}
	for i := firstLeg + 1; route.seconds < seconds; i++ {
		route.driveTo(stops[i%busLegs])
	}
	return route
}

// drive puts times to a list of roads.
func (m *Model) drive(roads []int32, at, pace float64, jam *corridor, r *rand.Rand) Path {
	g := m.graph
	path := append(make(Path, 0, len(roads)*5/4), Fix{g.Points[g.roads[roads[0]].From], at})
	for _, i := range roads {
		road := g.roads[i]
		if jam.slows(i, at) {
			at += max(g.seconds(i), road.LengthM*3.6/crawlKmh) / pace
		} else {
			at += g.seconds(i) / pace
		}
		path = append(path, Fix{g.Points[road.To], at})
		if r.Float64() < waitsPerKm*road.LengthM/1000 {
			at += 2 * meanWaitS * r.Float64()
			path = append(path, Fix{g.Points[road.To], at})
		}
	}
	return path
}
