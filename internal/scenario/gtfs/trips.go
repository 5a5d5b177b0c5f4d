package gtfs

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"velmora.example/roadside.git/internal/base/table"
)

// Untimed stands for a blank time.
const Untimed = -1

const (
	daySeconds = 24 * 3600
	// mostHours has room for the longest train journeys, of about a week.
	mostHours = 240
	// mostDepartures is a large country's day many times over, and still fits in memory.
	mostDepartures = 5_000_000
)

// Call is a trip's visit to a stop. Times are seconds into the service day, and may pass 24 hours.
// Both are set, or both are Untimed.
type Call struct {
	Stop          int32
	Arrive, Leave float64
	sequence      int32
}

// Trip is a vehicle's way along a route. Its first and last calls have times, which never go back.
type Trip struct {
	ID, Service, Block, Shape string
	Heading                   Heading
	OnRoads                   bool
	Calls                     []Call
	// Departures lists when the trip leaves its first stop, if frequencies.txt repeats it. The
	// calls' times then count only relative to the first.
	Departures []float64
}

func (r *reader) readTrips() error {
	offRoad, lines := map[string]bool{}, map[string]string{}
	err := r.readOptional("routes.txt", table.Columns("route_id", "route_type", "route_short_name?", "route_long_name?"), func(row *table.Row) {
		route := row.TextOr(0, "")
		lines[route] = cmp.Or(row.Label(2), row.Label(3))
		routeType, err := strconv.Atoi(strings.TrimSuffix(row.TextOr(1, ""), ".0"))
		if err != nil {
			r.note("routes are taken for bus routes: their route_type is not a number", route)
		}
		offRoad[route] = err == nil && !runsOnRoads(routeType)
	})
	if err != nil {
		return err
	}
	r.trips = map[string]*Trip{}
	columns := table.Columns("trip_id", "service_id", "route_id", "block_id?", "shape_id?", "direction_id?", "trip_headsign?")
	return r.read("trips.txt", columns, func(row *table.Row) {
		trip := &Trip{ID: row.Text(0), Service: row.Text(1), OnRoads: !offRoad[row.TextOr(2, "")], Block: row.TextOr(3, ""), Shape: row.TextOr(4, "")}
		route := row.TextOr(2, "")
		trip.Heading = Heading{Route: route, Line: cmp.Or(lines[route], route), Direction: row.Label(5), Towards: row.Label(6)}
		if row.Err() != nil {
			return
		}
		if r.trips[trip.ID] != nil {
			r.note("rows of trips.txt dropped: the trip is listed twice", trip.ID)
			return
		}
		r.trips[trip.ID] = trip
	})
}

// runsOnRoads knows buses and trolleybuses, and the extended types for coaches, buses and trolleybuses.
func runsOnRoads(routeType int) bool {
	return routeType == 3 || routeType == 11 || slices.Contains([]int{2, 7, 8}, routeType/100)
}

// tripOf gives the trip in a row's first column, or nil.
func (r *reader) tripOf(row *table.Row, file string) *Trip {
	trip := r.trips[row.Text(0)]
	if trip == nil && row.Err() == nil {
		r.note("rows of "+file+" dropped: the trip is not in trips.txt", row.Text(0))
	}
	return trip
}

func (r *reader) readCalls() error {
	return r.read("stop_times.txt", table.Columns("trip_id", "stop_id", "stop_sequence", "arrival_time|departure_time", "departure_time|arrival_time"), func(row *table.Row) {
		trip := r.tripOf(row, "stop_times.txt")
		if trip == nil {
			return
		}
		stop, known := r.stops[row.TextOr(1, "")]
		if !known {
			r.note("calls dropped: stops.txt has no position for the stop", row.TextOr(1, trip.ID))
			return
		}
		call := Call{Stop: stop, sequence: row.Int(2, 0, math.MaxInt32), Arrive: clock(row, 3), Leave: clock(row, 4)}
		if call.Arrive == Untimed || call.Leave == Untimed {
			call.Arrive = max(call.Arrive, call.Leave)
			call.Leave = call.Arrive
		}
		if row.Err() == nil {
			trip.Calls = append(trip.Calls, call)
		}
	})
}

func (r *reader) readFrequencies() error {
	var departures float64
	err := r.readOptional("frequencies.txt", table.Columns("trip_id", "start_time", "end_time", "headway_secs"), func(row *table.Row) {
		trip := r.tripOf(row, "frequencies.txt")
		start, end := clock(row, 1), clock(row, 2)
		headway := row.Float(3, 1, math.MaxInt32)
		const nightEndsS = 6 * 3600 // 06:00 to 01:00 passes midnight, while 09:00 to 08:00 is a slip.
		pastMidnight := end != Untimed && end < start && (end <= nightEndsS || start-end > daySeconds/2)
		if pastMidnight {
			end += daySeconds
		}
		if start == Untimed || end < start {
			row.Fail(2, "needs a start_time before it")
		}
		departures += max(0, end-start) / max(1, headway)
		if departures > mostDepartures {
			row.Stop(3, "brings the feed to over %d departures", mostDepartures)
		}
		if trip == nil || row.Err() != nil {
			return
		}
		if pastMidnight {
			r.note("rows of frequencies.txt mended: their end_time starts again from 00:00", trip.ID)
		}
		for at := start; at < end || at == start; at += headway {
			trip.Departures = append(trip.Departures, at)
		}
	})
	for _, trip := range r.trips { // A row may be listed twice.
		slices.Sort(trip.Departures)
		trip.Departures = slices.Compact(trip.Departures)
	}
	return err
}

func clock(row *table.Row, column int) float64 {
	if !row.Given(column) {
		return Untimed
	}
	seconds, ok := table.ClockSeconds(row.Text(column))
	if !ok || seconds >= mostHours*3600 {
		row.Fail(column, "is not a time such as 17:05:00 or 25:10:00")
	}
	return seconds
}

func (r *reader) keepUsableTrips() {
	for _, id := range slices.Sorted(maps.Keys(r.trips)) {
		trip := r.trips[id]
		slices.SortStableFunc(trip.Calls, func(a, b Call) int { return cmp.Compare(a.sequence, b.sequence) })
		listed := len(trip.Calls)
		trimUntimedEnds(trip)
		if len(trip.Calls) < listed && len(trip.Calls) >= 2 {
			r.note("trips shortened: their first or last stop has no time", id)
		}
		switch {
		case !r.services[trip.Service]:
			r.note("trips dropped: their service is not in the calendar", id)
		case listed == 0:
			r.note("trips dropped: stop_times.txt has no stop for them", id)
		case len(trip.Calls) < 2:
			r.note("trips dropped: fewer than two of their stops have times", id)
		case !r.passMidnight(trip):
			r.note("trips dropped: their times go backward", id)
		case !trip.takesTime():
			r.note("trips dropped: they take no time", id)
		default:
			r.Trips = append(r.Trips, trip)
		}
	}
}

func (t *Trip) takesTime() bool {
	return len(t.Calls) >= 2 && t.Calls[len(t.Calls)-1].Arrive > t.Calls[0].Leave
}

func trimUntimedEnds(trip *Trip) {
	for len(trip.Calls) > 0 && trip.Calls[0].Arrive == Untimed {
		trip.Calls = trip.Calls[1:]
	}
	for len(trip.Calls) > 0 && trip.Calls[len(trip.Calls)-1].Arrive == Untimed {
		trip.Calls = trip.Calls[:len(trip.Calls)-1]
	}
}

// passMidnight rewrites 00:10 after 23:50 as 24:10, as the format asks. It reports whether the times then never go back.
func (r *reader) passMidnight(trip *Trip) bool {
	const longestLegS = 6 * 3600 // After a longer wait, 00:00 more likely stands for a time that nobody knew.
	var latest float64
	var rewritten bool
	for i := range trip.Calls {
		for _, at := range []*float64{&trip.Calls[i].Arrive, &trip.Calls[i].Leave} {
			if *at == Untimed {
				continue
			}
			if latest-*at > daySeconds-longestLegS {
				*at, rewritten = *at+daySeconds, true
			}
			if *at < latest {
				return false
			}
			latest = *at
		}
	}
	if rewritten {
		r.note("trips mended: their times start again from 00:00 at midnight", trip.ID)
	}
	return true
}
