// Package gtfs reads the parts of a GTFS timetable that say where vehicles are, and when.
package gtfs

import (
	"archive/zip"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/table"
)

// Position is a place in degrees.
type Position struct{ Lon, Lat float64 }

// Stop is a place where vehicles call.
type Stop struct {
	ID string
	Position
}

// Feed is a timetable.
type Feed struct {
	Stops  []Stop
	Shapes map[string][]Position
	// Trips are in order of their IDs.
	Trips []*Trip
	Calendar
}

// Noter is told of each thing that is dropped or mended, with an example to look for in the files.
type Noter func(what, example string)

// Load reads a feed from a zip file or a folder. Its tables may be in a folder inside that.
func Load(name string, note Noter) (*Feed, error) {
	info, err := os.Stat(name)
	if err != nil {
		return nil, err
	}
	if info.IsDir() {
		return Read(name, os.DirFS(name), note)
	}
	archive, err := zip.OpenReader(name)
	if err != nil {
		return nil, fmt.Errorf("%s: a GTFS feed is a zip file or a folder: %w", name, err)
	}
	defer archive.Close()
	return Read(name, archive, note)
}

// Read is Load on a file system. The name stands for it in errors.
func Read(name string, files fs.FS, note Noter) (*Feed, error) {
	r := &reader{name: name, files: files, note: note}
	if err := r.findTables(); err != nil {
		return nil, err
	}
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

type reader struct {
	Feed
	name     string
	files    fs.FS
	note     Noter
	tables   map[string]string // path, by file name in lower case
	stops    map[string]int32
	trips    map[string]*Trip
	services map[string]bool
}

func (r *reader) findTables() error {
	top, _ := fs.Glob(r.files, "*.*") // only a bad pattern fails
	nested, _ := fs.Glob(r.files, "*/*.*")
	found := slices.Concat(top, nested)
	anchor := slices.IndexFunc(found, func(file string) bool { return strings.EqualFold(path.Base(file), "stop_times.txt") })
	if anchor < 0 {
		return fmt.Errorf("%s: not a GTFS feed: it has no stop_times.txt", r.name)
	}
	r.tables = map[string]string{}
	for _, file := range found {
		if path.Dir(file) == path.Dir(found[anchor]) {
			r.tables[strings.ToLower(path.Base(file))] = file
		}
	}
	return nil
}

func (r *reader) read(name string, columns []table.Column, each func(*table.Row)) error {
	if r.tables[name] == "" {
		return fmt.Errorf("%s: %s is missing", r.name, name)
	}
	file, err := r.files.Open(r.tables[name])
	if err != nil {
		return fmt.Errorf("%s: %w", r.name, err)
	}
	defer file.Close()
	return table.Read(filepath.Join(r.name, r.tables[name]), file, columns, each)
}

// readOptional is read for a table that may be missing, or have no bytes at all.
func (r *reader) readOptional(name string, columns []table.Column, each func(*table.Row)) error {
	if r.tables[name] == "" {
		return nil
	}
	if err := r.read(name, columns, each); !errors.Is(err, table.ErrEmpty) {
		return err
	}
	return nil
}

func (r *reader) readStops() error {
	r.stops = map[string]int32{}
	return r.read("stops.txt", table.Columns("stop_id", "stop_lon", "stop_lat"), func(row *table.Row) {
		if !row.Has(1) && !row.Has(2) { // allowed for the inner parts of stations, where no trip calls
			return
		}
		stop := Stop{ID: row.Text(0)}
		if stop.Lon, stop.Lat = scenario.Position(row, 1, 2); stop.Position == (Position{}) {
			r.note("stops dropped: they are at 0, 0", stop.ID)
			return
		}
		r.stops[stop.ID], r.Stops = int32(len(r.Stops)), append(r.Stops, stop)
	})
}

func (r *reader) readShapes() error {
	type point struct {
		Position
		sequence int32
	}
	shapes := map[string][]point{}
	err := r.readOptional("shapes.txt", table.Columns("shape_id", "shape_pt_lon", "shape_pt_lat", "shape_pt_sequence"), func(row *table.Row) {
		p := point{sequence: row.Int(3, 0, math.MaxInt32)}
		p.Lon, p.Lat = scenario.Position(row, 1, 2)
		shapes[row.Text(0)] = append(shapes[row.Text(0)], p)
	})
	r.Shapes = map[string][]Position{}
	for id, points := range shapes {
		slices.SortStableFunc(points, func(a, b point) int { return cmp.Compare(a.sequence, b.sequence) })
		for _, p := range points {
			r.Shapes[id] = append(r.Shapes[id], p.Position)
		}
	}
	return err
}
