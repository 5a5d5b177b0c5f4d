// Package traffic turns moving vehicles into contacts with access points. The vehicles may come from
// a timetable, from GPS traces or from a Model on a road graph.
package traffic

import (
	"math"
	"runtime"
	"sync"

	"velmora.example/roadside.git/internal/geo"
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

// Path is an unbroken drive, in straight lines between fixes that are in order of time.
type Path []Fix

// Vehicle is a vehicle's paths, in order of time. Between two paths it is nowhere.
type Vehicle struct {
	Name       string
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

// Contacts drives the fleet past the sites. A vehicle stays with an access point until it is out
// of range, as Wi-Fi clients do, and then joins the nearest.
func (f Fleet) Contacts(sites []geo.Point, rangeM float64) []scenario.Vehicle {
	index := geo.NewIndex(rangeM, sites...)
	vehicles := make([]scenario.Vehicle, f.Count)
	inParallel(f.Count, func(i int) {
		vehicle := f.Vehicle(i)
		vehicles[i] = scenario.Vehicle{Name: vehicle.Name, RouteKnown: vehicle.RouteKnown}
		var free float64
		for _, path := range vehicle.Paths {
			vehicles[i].Contacts = path.appendContacts(vehicles[i].Contacts, index, free, f.Seconds)
			if n := len(vehicles[i].Contacts); n > 0 {
				free = float64(vehicles[i].Contacts[n-1].Leave)
			}
		}
	})
	return vehicles
}

// appendContacts looks where the vehicle is once a second, between two times.
func (p Path) appendContacts(contacts []scenario.Contact, index *geo.Index, from, to float64) []scenario.Contact {
	if len(p) < 2 {
		return contacts
	}
	from, to = max(from, p[0].At), min(to, p[len(p)-1].At)
	var open scenario.Contact
	var joined bool
	leave := func(at float64) {
		if open.Leave = tenths(at); joined && open.Leave-open.Enter >= shortestContactS {
			contacts = append(contacts, open)
		}
	}
	next := 1
	for at := from; at < to; at++ {
		for p[next].At <= at {
			next++
		}
		before, after := p[next-1], p[next]
		here := before.Toward(after.Point, (at-before.At)/(after.At-before.At))
		if !joined || !index.Reaches(open.AP, here) {
			leave(at)
			open.AP, joined = index.Nearest(here)
			open.Enter = tenths(at)
		}
	}
	leave(to)
	return contacts
}

func tenths(seconds float64) float32 { return float32(math.Round(seconds*10) / 10) }

// inParallel calls work once for each index below n, on all cores.
func inParallel(n int, work func(i int)) {
	workers := runtime.GOMAXPROCS(0)
	var group sync.WaitGroup
	for first := range workers {
		group.Go(func() {
			for i := first; i < n; i += workers {
				work(i)
			}
		})
	}
	group.Wait()
}
