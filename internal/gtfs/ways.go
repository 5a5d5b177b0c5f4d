package gtfs

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"velmora.example/roadside.git/internal/geo"
)

// Heading is what a vehicle's sign and its driver's console say of a trip.
type Heading struct {
	// Route is the route_id, and Line the route's short name, or else its long name or its ID.
	Route, Line string
	// Direction is "0", "1" or empty.
	Direction string
	// Towards is the headsign. In a Way without one, it is the last stop's name.
	Towards string
}

// Way is the usual course of the trips with one heading.
type Way struct {
	Heading
	// Course is the shape, or else the stops. Its positions may be wild.
	Course   []geo.Position
	HasShape bool
	// Departures counts the heading's trips, on whichever days they run.
	Departures int
}

// Ways gives one way for each heading, the most frequent first.
func (f *Feed) Ways() []Way {
	type pattern struct {
		Heading
		course string
	}
	ways := map[Heading]*Way{}
	departures, most := map[pattern]int{}, map[Heading]int{}
	for _, trip := range f.Trips {
		heading := trip.Heading
		last := f.Stops[trip.Calls[len(trip.Calls)-1].Stop]
		heading.Towards = cmp.Or(heading.Towards, last.Name, last.ID)
		way := cmp.Or(ways[heading], &Way{Heading: heading})
		ways[heading] = way

		course, hasShape := f.courseOf(trip)
		p := pattern{heading, trip.Shape}
		if !hasShape {
			p.course = fmt.Sprint(course)
		}
		n := max(len(trip.Departures), 1)
		way.Departures += n
		departures[p] += n
		if departures[p] > most[heading] {
			most[heading] = departures[p]
			way.Course, way.HasShape = course, hasShape
		}
	}
	var list []Way
	for _, way := range slices.SortedFunc(maps.Values(ways), byFrequency) {
		list = append(list, *way)
	}
	return list
}

func byFrequency(a, b *Way) int {
	return cmp.Or(cmp.Compare(b.Departures, a.Departures),
		cmp.Compare(a.Route, b.Route), cmp.Compare(a.Direction, b.Direction), cmp.Compare(a.Towards, b.Towards))
}

func (f *Feed) courseOf(trip *Trip) (course []geo.Position, hasShape bool) {
	if shape := f.Shapes[trip.Shape]; len(shape) >= 2 {
		return shape, true
	}
	for _, call := range trip.Calls {
		course = append(course, f.Stops[call.Stop].Position)
	}
	return course, false
}
