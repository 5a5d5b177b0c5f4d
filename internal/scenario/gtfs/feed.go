// Package gtfs reads the parts of a GTFS timetable that say where vehicles are, and when.
package gtfs

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"velmora.example/roadside.git/internal/base/geo"
	"velmora.example/roadside.git/internal/base/table"
)

// Stop is a place where vehicles call.
type Stop struct {
	ID, Name string
	geo.Position
}

// Feed is a timetable. Its positions are as the files give them, and may be wild.
type Feed struct {
	// Name is the path of its folder or zip file.
	Name   string
	Stops  []Stop
	Shapes map[string][]geo.Position
	// Trips are in order of their IDs.
	Trips []*Trip
	Calendar
}

// Noter is told of each thing that is dropped or mended, with an example to look for in the files.
type Noter func(what, example string)

type reader struct {
	Feed
	note     Noter
	tables   map[string]file // by the name that the format gives
	stops    map[string]int32
	trips    map[string]*Trip
	services map[string]bool
}

func readFeed(name string, tables map[string]file, note Noter) (*Feed, error) {
	r := &reader{Feed: Feed{Name: name}, tables: tables, note: note}
	for _, step := range []func() error{r.readStops, r.readShapes, r.readCalendar, r.readTrips, r.readCalls, r.readFrequencies} {
		if err := step(); err != nil {
			return nil, err
		}
	}
	r.keepUsableTrips()
	if len(r.Trips) == 0 {
		return nil, fmt.Errorf("%s: no trip has a service in the calendar and two stops with times", name)
	}
	return &r.Feed, nil
}

// read drops a few odd rows, so each must keep nothing of a row that has failed.
func (r *reader) read(name string, columns []table.Column, each func(*table.Row)) error {
	found, exists := r.tables[name]
	if !exists {
		return fmt.Errorf("%s: %s is missing", r.Name, name)
	}
	content, err := found.open()
	if err != nil {
		return fmt.Errorf("%s: %w", r.Name, err)
	}
	defer content.Close()
	rows := table.Reader{Note: r.note, DropOddRows: true}
	return rows.Read(filepath.Join(r.Name, path.Base(found.path)), content, columns, each)
}

// readOptional is read for a table that may be missing, or have no bytes at all.
func (r *reader) readOptional(name string, columns []table.Column, each func(*table.Row)) error {
	if _, exists := r.tables[name]; !exists {
		r.noteNearMiss(name)
		return nil
	}
	if err := r.read(name, columns, each); !errors.Is(err, table.ErrEmpty) {
		return err
	}
	r.note("files are empty, without even a header: did their export fail?", name)
	return nil
}

// noteNearMiss finds frequency.txt, or "shapes (1).txt", in place of a table that is missing.
func (r *reader) noteNearMiss(name string) {
	stem := strings.TrimSuffix(strings.TrimSuffix(name, "s.txt"), "ie")
	stem = strings.TrimSuffix(stem, ".txt")
	for _, other := range slices.Sorted(maps.Keys(r.tables)) {
		if other != "calendar_dates.txt" && strings.HasPrefix(table.HeadingKey(other), table.HeadingKey(stem)) {
			r.note("files not used: name one "+name+" if it holds that", r.tables[other].path)
		}
	}
}

func (r *reader) readStops() error {
	r.stops = map[string]int32{}
	return r.read("stops.txt", table.Columns("stop_id", "stop_lon", "stop_lat", "stop_name?"), func(row *table.Row) {
		if !row.Given(1) || !row.Given(2) { // allowed for the inner parts of stations, where no trip calls
			return
		}
		stop := Stop{ID: row.Text(0), Name: row.Label(3), Position: position(row, 1, 2)}
		earlier, listed := r.stops[stop.ID]
		switch {
		case row.Err() != nil:
		case !listed:
			r.stops[stop.ID] = int32(len(r.Stops))
			r.Stops = append(r.Stops, stop)
		case r.Stops[earlier].Position != stop.Position:
			r.note("rows of stops.txt dropped: the stop is listed twice", stop.ID)
		}
	})
}

func position(row *table.Row, lonColumn, latColumn int) geo.Position {
	return geo.Position{Lon: row.Degrees(lonColumn), Lat: row.Degrees(latColumn)}
}

func (r *reader) readShapes() error {
	type point struct {
		geo.Position
		sequence int32
	}
	shapes := map[string][]point{}
	err := r.readOptional("shapes.txt", table.Columns("shape_id", "shape_pt_lon", "shape_pt_lat", "shape_pt_sequence"), func(row *table.Row) {
		id, p := row.Text(0), point{position(row, 1, 2), row.Int(3, 0, math.MaxInt32)}
		if row.Err() == nil {
			shapes[id] = append(shapes[id], p)
		}
	})
	r.Shapes = map[string][]geo.Position{}
	for id, points := range shapes {
		slices.SortStableFunc(points, func(a, b point) int { return cmp.Compare(a.sequence, b.sequence) })
		for _, p := range points {
			r.Shapes[id] = append(r.Shapes[id], p.Position)
		}
	}
	return err
}
