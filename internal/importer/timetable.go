package importer

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/geo"
	"velmora.example/roadside.git/internal/gtfs"
	"velmora.example/roadside.git/internal/traffic"
)

// timetable turns a feed's trips into drives.
type timetable struct {
	*gtfs.Feed
	job     *job
	file    string
	stops   []geo.Point
	courses map[string]*course
	router  *router
}

func (j *job) readTimetable(path string) (*recording, error) {
	feed, err := gtfs.Load(path, func(what, example string) { j.count(path, what, example) })
	if err != nil {
		return nil, err
	}
	t := &timetable{Feed: feed, job: j, file: path, courses: map[string]*course{}, router: newRouter(j.graph)}
	check := survey{job: j, file: path, things: "stops"}
	for _, stop := range feed.Stops {
		point, err := check.place(stop.ID, stop.Lon, stop.Lat)
		if err != nil {
			return nil, fmt.Errorf("%s: stop %q: %w", path, stop.ID, err)
		}
		t.stops = append(t.stops, point)
	}
	day, found := feed.BusiestDay()
	if !found {
		return nil, fmt.Errorf("%s: no trip runs on any day of the calendar", path)
	}
	if j.date != nil {
		runs := func(trip *gtfs.Trip) bool { // on that day, or past the midnight before
			return feed.Runs(trip.Service, *j.date) || feed.Runs(trip.Service, j.date.AddDate(0, 0, -1))
		}
		if !slices.ContainsFunc(feed.Trips, runs) {
			return nil, fmt.Errorf("%s: no trip runs on %s; its busiest day is %s", path, j.Date, day.Format(time.DateOnly))
		}
		day = *j.date
	}
	r := &recording{file: path, day: new(float64(day.Unix()))}
	// A service day's trips may run up to two days past its end, and history and the run may reach into other days.
	for offset := -2 - int(j.HistoryS/daySeconds); offset <= 1+int((j.WarmupS+j.ScoredS)/daySeconds); offset++ {
		r.vehicles = append(r.vehicles, t.vehiclesOn(day.AddDate(0, 0, offset))...)
	}
	return r, check.finish()
}

// vehiclesOn gives a vehicle to each departure of a service day. Those of one block share one, unless they overlap.
func (t *timetable) vehiclesOn(day time.Time) (vehicles []recorded) {
	type departure struct {
		trip *gtfs.Trip
		leg
	}
	var departures []departure
	for _, trip := range t.Trips {
		if !t.Runs(trip.Service, day) {
			continue
		}
		first, last, times := trip.Calls[0].Leave, trip.Calls[len(trip.Calls)-1].Arrive, trip.Departures
		if len(times) == 0 {
			times = []float64{first}
		}
		for _, at := range times {
			shift := float64(day.Unix()) + at - first
			path := func() traffic.Path { return shifted(t.courseOf(trip).timed(trip.Calls), shift) }
			departures = append(departures, departure{trip, leg{from: first + shift, to: last + shift, path: path}})
		}
	}
	slices.SortStableFunc(departures, func(a, b departure) int { return cmp.Compare(a.from, b.from) })
	blocks := map[string]int{}
	for _, d := range departures {
		if v, known := blocks[d.trip.Block]; known && d.trip.Block != "" {
			if legs := vehicles[v].legs; legs[len(legs)-1].to <= d.from {
				vehicles[v].legs = append(legs, d.leg)
				continue
			}
		}
		blocks[d.trip.Block] = len(vehicles)
		name := fmt.Sprintf("%s/%s/%d", cmp.Or(d.trip.Block, d.trip.ID), day.Format("0102"), len(vehicles))
		vehicles = append(vehicles, recorded{name: name, routeKnown: true, legs: []leg{d.leg}})
	}
	return vehicles
}

// courseOf gives a trip's course, which trips with the same shape and stops share.
func (t *timetable) courseOf(trip *gtfs.Trip) *course {
	stops := make([]geo.Point, len(trip.Calls))
	key := fmt.Appendf(nil, "%q %t", trip.Shape, trip.OnRoads)
	for i, call := range trip.Calls {
		stops[i], key = t.stops[call.Stop], fmt.Append(key, " ", call.Stop)
	}
	if t.courses[string(key)] == nil {
		t.courses[string(key)] = t.newCourse(trip, stops)
	}
	return t.courses[string(key)]
}

func (t *timetable) newCourse(trip *gtfs.Trip, stops []geo.Point) *course {
	why := "they have no shape"
	if shape := t.Shapes[trip.Shape]; len(shape) >= 2 {
		line := make([]geo.Point, len(shape))
		for i, position := range shape {
			line[i] = t.job.point(position.Lon, position.Lat)
		}
		if c, fits := courseAlong(line, stops); fits {
			return c
		}
		why = "their shape misses their stops"
	}
	if trip.OnRoads && t.router != nil {
		t.job.count(t.file, "stop patterns follow the map's roads where they can: "+why, trip.ID)
		return courseVia(stops, t.router.between)
	}
	t.job.count(t.file, "stop patterns go straight from stop to stop: "+why, trip.ID)
	return courseVia(stops, func(_, _ geo.Point) []geo.Point { return nil })
}
