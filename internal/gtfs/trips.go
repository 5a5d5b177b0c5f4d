package gtfs

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"velmora.example/roadside.git/internal/table"
)

// Untimed stands for a blank time.
const Untimed = -1

const (
	daySeconds = 24 * 3600
	mostHours  = 72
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
	OnRoads                   bool
	Calls                     []Call
	// Departures lists when the trip leaves its first stop, if frequencies.txt repeats it. The
	// calls' times then count only relative to the first.
	Departures []float64
}

func (r *reader) readTrips() error {
	offRoad := map[string]bool{}
	err := r.readOptional("routes.txt", table.Columns("route_id", "route_type"), func(row *table.Row) {
		offRoad[row.Text(0)] = !runsOnRoads(row.Int(1, 0, math.MaxInt32))
	})
	if err != nil {
		return err
	}
	r.trips = map[string]*Trip{}
	return r.read("trips.txt", table.Columns("trip_id", "service_id", "route_id", "block_id?", "shape_id?"), func(row *table.Row) {
		trip := &Trip{ID: row.Text(0), Service: row.Text(1), OnRoads: !offRoad[row.Text(2)], Block: row.TextOr(3, ""), Shape: row.TextOr(4, "")}
		if r.trips[trip.ID] != nil {
			r.note("rows of trips.txt dropped: the trip is listed twice", trip.ID)
			return
		}
		r.trips[trip.ID] = trip
	})
}

// runsOnRoads knows buses and trolleybuses, and the extended types for coaches, buses and trolleybuses.
func runsOnRoads(routeType int32) bool {
	return routeType == 3 || routeType == 11 || slices.Contains([]int32{2, 7, 8}, routeType/100)
}

// tripOf gives the trip in a row's first column, or nil.
func (r *reader) tripOf(row *table.Row, file string) *Trip {
	trip := r.trips[row.Text(0)]
	if trip == nil {
		r.note("rows of "+file+" dropped: the trip is not in trips.txt", row.Text(0))
	}
	return trip
}

func (r *reader) readCalls() error {
	return r.read("stop_times.txt", table.Columns("trip_id", "stop_id", "stop_sequence", "arrival_time", "departure_time"), func(row *table.Row) {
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
		trip.Calls = append(trip.Calls, call)
	})
}

func (r *reader) readFrequencies() error {
	return r.readOptional("frequencies.txt", table.Columns("trip_id", "start_time", "end_time", "headway_secs"), func(row *table.Row) {
		trip := r.tripOf(row, "frequencies.txt")
		start, end, headway := clock(row, 1), clock(row, 2), row.Int(3, 1, math.MaxInt32)
		if start == Untimed || end < start {
			row.Fail(2, "needs a start_time before it")
		}
		for at := start; trip != nil && row.Err() == nil && at < end; at += float64(headway) {
			trip.Departures = append(trip.Departures, at)
		}
	})
}

// clock reads H:MM:SS or H:MM.
func clock(row *table.Row, column int) (seconds float64) {
	if !row.Has(column) {
		return Untimed
	}
	parts := strings.Split(row.Text(column), ":")
	for i, part := range parts {
		value, err := strconv.ParseUint(part, 10, 8)
		if err != nil || len(parts) < 2 || len(parts) > 3 || value >= mostHours || i > 0 && value > 59 {
			row.Fail(column, "is not a time such as 17:05:00 or 25:10:00")
			return 0
		}
		seconds += float64(value) * [...]float64{3600, 60, 1}[i]
	}
	return seconds
}

func (r *reader) keepUsableTrips() {
	for _, id := range slices.Sorted(maps.Keys(r.trips)) {
		trip := r.trips[id]
		slices.SortStableFunc(trip.Calls, func(a, b Call) int { return cmp.Compare(a.sequence, b.sequence) })
		listed := len(trip.Calls)
		r.trimUntimedEnds(trip)
		switch {
		case !r.services[trip.Service]:
			r.note("trips dropped: their service is not in the calendar", id)
		case listed == 0:
			r.note("trips dropped: stop_times.txt has no stop for them", id)
		case len(trip.Calls) < 2:
			r.note("trips dropped: fewer than two of their stops have times", id)
		case !r.passMidnight(trip):
			r.note("trips dropped: their times go backward", id)
		case trip.Calls[len(trip.Calls)-1].Arrive == trip.Calls[0].Leave:
			r.note("trips dropped: they take no time", id)
		default:
			r.Trips = append(r.Trips, trip)
		}
	}
}

func (r *reader) trimUntimedEnds(trip *Trip) {
	before := len(trip.Calls)
	for len(trip.Calls) > 0 && trip.Calls[0].Arrive == Untimed {
		trip.Calls = trip.Calls[1:]
	}
	for len(trip.Calls) > 0 && trip.Calls[len(trip.Calls)-1].Arrive == Untimed {
		trip.Calls = trip.Calls[:len(trip.Calls)-1]
	}
	if len(trip.Calls) < before && len(trip.Calls) >= 2 {
		r.note("trips shortened: their first or last stop has no time", trip.ID)
	}
}

// passMidnight rewrites 00:10 after 23:50 as 24:10, as the format asks. It reports whether the times then never go back.
func (r *reader) passMidnight(trip *Trip) bool {
	var latest float64
	var rewritten bool
	for i := range trip.Calls {
		for _, at := range []*float64{&trip.Calls[i].Arrive, &trip.Calls[i].Leave} {
			if *at == Untimed {
				continue
			}
			if latest-*at > daySeconds/2 {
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
