package importer

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/base/geo"
	"velmora.example/roadside.git/internal/scenario/gtfs"
	"velmora.example/roadside.git/internal/scenario/traffic"
)

// timetable turns a feed's trips into drives.
type timetable struct {
	*gtfs.Feed
	job     *job
	file    string
	stops   []geo.Point
	area    geo.Area // around the stops
	courses map[string]*course
	router  *router
}

func (j *job) readTimetables(path string) (recordings []*recording, err error) {
	feeds, err := gtfs.Load(path, func(what, example string) { j.count(path, what, example) })
	if err != nil {
		return nil, err
	}
	for _, feed := range feeds {
		name := feed.Name
		if len(feeds) == 1 {
			name = path
		}
		if !j.keepChosenLines(name, feed) {
			continue
		}
		r, err := j.readTimetable(name, feed)
		if err != nil {
			return nil, err
		}
		recordings = append(recordings, r)
	}
	return recordings, nil
}

// placeStops drops the stops that are wild, and learns where the others lie.
func (t *timetable) placeStops() error {
	check := survey{job: t.job, file: t.file, things: "stops", vouch: t.Vouch, name: func(i int) string { return "stop " + t.Stops[i].ID }}
	for _, stop := range t.Stops {
		check.positions = append(check.positions, stop.Position)
	}
	wild, err := check.wild()
	if err != nil {
		return err
	}
	t.DropStops(wild, func(what, example string) { t.job.count(t.file, what, example) })
	for _, position := range check.positions {
		t.stops = append(t.stops, t.job.point(position))
	}
	kept := without(check.positions, wild)
	t.area = geo.AreaOf(kept)
	for _, position := range kept {
		t.area.RadiusM = max(t.area.RadiusM, t.area.Centre.Distance(position))
	}
	return t.job.checkSameCity(t.file, kept)
}

func (j *job) readTimetable(path string, feed *gtfs.Feed) (*recording, error) {
	t := &timetable{Feed: feed, job: j, file: path, courses: map[string]*course{}, router: newRouter(j.graph)}
	if err := t.placeStops(); err != nil {
		return nil, err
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
	// Trips of earlier days may still be under way, and history and the run may reach into other days.
	var latest float64
	for _, trip := range feed.Trips {
		end := trip.Calls[len(trip.Calls)-1].Arrive
		if len(trip.Departures) > 0 {
			end += slices.Max(trip.Departures) - trip.Calls[0].Leave
		}
		latest = max(latest, end)
	}
	since := *r.day - j.HistoryS
	for offset := -int((latest + j.HistoryS) / daySeconds); offset <= 1+int((j.WarmupS+j.ScoredS)/daySeconds); offset++ {
		r.vehicles = append(r.vehicles, t.vehiclesOn(day.AddDate(0, 0, offset), since)...)
	}
	return r, nil
}

// vehiclesOn gives a vehicle to each departure of a service day. Those of one block share one, unless they overlap.
// Departures that end days before the given time are left out.
func (t *timetable) vehiclesOn(day time.Time, since float64) (vehicles []recorded) {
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
			if last+shift < since-2*daySeconds {
				continue
			}
			path := func() traffic.Path { return shifted(t.courseOf(trip).timed(trip.Calls), shift) }
			departures = append(departures, departure{trip, leg{from: first + shift, to: last + shift, path: path, line: trip.Heading.Line}})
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

// shapeOf gives a trip's shape without its wild points.
func (t *timetable) shapeOf(trip *gtfs.Trip, stops []geo.Point) (line []geo.Point) {
	shape := t.Shapes[trip.Shape]
	area := t.area.Grown(shape)
	for _, position := range shape {
		if area.Holds(position) && position != (geo.Position{}) {
			line = append(line, t.job.point(position))
		}
	}
	served := geo.NewIndex(stopReachM, stops...)
	line = without(line, geo.Spikes(line, func(_, i int) bool {
		_, atStop := served.Nearest(line[i])
		return !atStop
	}))
	for range len(shape) - len(line) {
		t.job.count(t.file, "points of shapes.txt dropped from stop patterns: they lie far from the rest of the shape", trip.Shape)
	}
	return line
}

func (t *timetable) newCourse(trip *gtfs.Trip, stops []geo.Point) *course {
	why := "they have no shape"
	if line := t.shapeOf(trip, stops); len(line) >= 2 {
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
