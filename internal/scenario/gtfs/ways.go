package gtfs

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"velmora.example/roadside.git/internal/base/geo"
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

// IsOf reports whether this is a line's name, in any letter case, or its route_id.
func (h Heading) IsOf(line string) bool { return h.Route == line || strings.EqualFold(h.Line, line) }

// Way is the usual course of the trips with one heading.
type Way struct {
	Heading
	// Shape may be empty. Its positions and the stops' may be wild.
	Shape, Stops []geo.Position
	// Begins is the first day of the earliest of its trips that have not ended, and Ends the last day of any.
	Begins, Ends time.Time
	departures   frequency
}

// frequency counts departures: those of the coming week, and those that are listed for any day.
type frequency struct{ thisWeek, listed int }

func (f frequency) plus(other frequency) frequency {
	return frequency{f.thisWeek + other.thisWeek, f.listed + other.listed}
}

func (f frequency) compare(other frequency) int {
	return cmp.Or(cmp.Compare(f.thisWeek, other.thisWeek), cmp.Compare(f.listed, other.listed))
}

// Ways gives one way for each heading, the most frequent in the week from a day first. Trips that have ended by then don't count.
func (f *Feed) Ways(from time.Time) []Way {
	type pattern struct {
		Heading
		course string
	}
	ways := map[Heading]*Way{}
	departures, most := map[pattern]frequency{}, map[Heading]frequency{}
	firstDays, lastDays := f.firstDays(), f.lastDays()
	for _, trip := range f.Trips {
		if lastDays[trip.Service].Before(from) {
			continue
		}
		heading := trip.Heading
		last := f.Stops[trip.Calls[len(trip.Calls)-1].Stop]
		heading.Towards = cmp.Or(heading.Towards, last.Name, last.ID)
		way := cmp.Or(ways[heading], &Way{Heading: heading, Begins: firstDays[trip.Service]})
		ways[heading] = way
		if firstDays[trip.Service].Before(way.Begins) {
			way.Begins = firstDays[trip.Service]
		}
		if lastDays[trip.Service].After(way.Ends) {
			way.Ends = lastDays[trip.Service]
		}

		shape, stops := f.Shapes[trip.Shape], f.stopsOf(trip)
		p := pattern{heading, trip.Shape}
		if len(shape) < 2 {
			p.course = fmt.Sprint(stops)
		}
		n := f.frequencyOf(trip, from)
		way.departures = way.departures.plus(n)
		departures[p] = departures[p].plus(n)
		if departures[p].compare(most[heading]) > 0 {
			most[heading] = departures[p]
			way.Shape, way.Stops = shape, stops
		}
	}
	var list []Way
	for _, way := range slices.SortedFunc(maps.Values(ways), byFrequency) {
		list = append(list, *way)
	}
	return list
}

func (f *Feed) frequencyOf(trip *Trip, from time.Time) frequency {
	n := frequency{listed: max(len(trip.Departures), 1)}
	for day := range 7 {
		if f.Runs(trip.Service, from.AddDate(0, 0, day)) {
			n.thisWeek += n.listed
		}
	}
	return n
}

func byFrequency(a, b *Way) int {
	return cmp.Or(b.departures.compare(a.departures),
		cmp.Compare(a.Route, b.Route), cmp.Compare(a.Direction, b.Direction), cmp.Compare(a.Towards, b.Towards))
}

func (f *Feed) stopsOf(trip *Trip) (stops []geo.Position) {
	for _, call := range trip.Calls {
		stops = append(stops, f.Stops[call.Stop].Position)
	}
	return stops
}
