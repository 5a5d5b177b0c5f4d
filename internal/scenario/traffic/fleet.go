// Package traffic turns moving vehicles into contacts with access points. The vehicles may come from
// a timetable, from GPS traces or from a Model on a road graph.
package traffic

import (
	"iter"
	"math"

	"velmora.example/roadside.git/internal/base/geo"
	"velmora.example/roadside.git/internal/base/parallel"
	"velmora.example/roadside.git/internal/scenario"
)

// DefaultRangeM is how far an access point reaches, in metres.
const DefaultRangeM = 100

// shortestContactS is the least time in range that counts as a contact.
const shortestContactS = 2

// Fix is where a vehicle is at a time.
type Fix struct {
	geo.Point
	At float64
}

// Path is an unbroken drive, in straight lines between two or more fixes that are in order of time.
type Path []Fix

// Vehicle is a vehicle's paths, in order of time and never overlapping. Between two paths it is nowhere.
type Vehicle struct {
	Name, Line string
	RouteKnown bool
	Paths      []Path
}

// Fleet gives the vehicles that move between time 0 and Seconds. They are made on demand, since a
// city's paths don't fit in memory together. Vehicle must be safe for concurrent use.
type Fleet struct {
	Count   int
	Seconds float64
	Vehicle func(i int) Vehicle
}

// FleetOf returns the fleet of vehicles that are already in memory.
func FleetOf(vehicles []Vehicle, seconds float64) Fleet {
	return Fleet{len(vehicles), seconds, func(i int) Vehicle { return vehicles[i] }}
}

// With returns the fleet of this one's vehicles and then another's.
func (f Fleet) With(other Fleet) Fleet {
	return Fleet{f.Count + other.Count, max(f.Seconds, other.Seconds), func(i int) Vehicle {
		if i < f.Count {
			return f.Vehicle(i)
		}
		return other.Vehicle(i - f.Count)
	}}
}

// Ride is a time in which a vehicle carries passengers. It may begin before the period and end after it.
type Ride struct{ From, To float64 }

// Driven is a vehicle with its contacts and its rides.
type Driven struct {
	scenario.Vehicle
	Rides []Ride
}

// Drive takes the fleet past the sites. A vehicle stays with an access point until it is out of
// range, as Wi-Fi clients do, and then joins the nearest. Each path is a ride.
func (f Fleet) Drive(sites []geo.Point, rangeM float64) []Driven {
	index := geo.NewIndex(rangeM, sites...)
	driven := make([]Driven, f.Count)
	parallel.For(f.Count, func(i int) {
		vehicle, d := f.Vehicle(i), &driven[i]
		d.Vehicle = scenario.Vehicle{Name: vehicle.Name, Line: vehicle.Line, RouteKnown: vehicle.RouteKnown}
		for _, path := range vehicle.Paths {
			d.Contacts = path.appendContacts(d.Contacts, index, f.Seconds)
			d.Rides = append(d.Rides, Ride{path[0].At, path[len(path)-1].At})
		}
	})
	return driven
}

// EachSecond yields where the vehicle is once a second, between two times.
func (p Path) EachSecond(from, to float64) iter.Seq2[float64, geo.Point] {
	return func(yield func(float64, geo.Point) bool) {
		next, end := 1, min(to, p[len(p)-1].At)
		for at := max(from, p[0].At); at < end; at++ {
			for p[next].At <= at {
				next++
			}
			before, after := p[next-1], p[next]
			if !yield(at, before.Toward(after.Point, (at-before.At)/(after.At-before.At))) {
				return
			}
		}
	}
}

// appendContacts looks where the vehicle is once a second, from time 0 until the given one.
func (p Path) appendContacts(contacts []scenario.Contact, index *geo.Index, until float64) []scenario.Contact {
	var open scenario.Contact
	var joined bool
	leave := func(at float64) {
		if open.Leave = tenths(at); joined && open.Leave-open.Enter >= shortestContactS {
			contacts = append(contacts, open)
		}
	}
	for at, here := range p.EachSecond(0, until) {
		if !joined || !index.Reaches(open.AP, here) {
			leave(at)
			open.AP, joined = index.Nearest(here)
			open.Enter = tenths(at)
		}
	}
	leave(min(until, p[len(p)-1].At))
	return contacts
}

func tenths(seconds float64) float32 { return float32(math.Round(seconds*10) / 10) }
