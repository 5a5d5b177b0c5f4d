package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"velmora.example/roadside.git/internal/atlas"
	"velmora.example/roadside.git/internal/fleetapi"
	"velmora.example/roadside.git/internal/geo"
	"velmora.example/roadside.git/internal/gtfs"
	"velmora.example/roadside.git/internal/importer"
)

func linesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "lines GTFS...",
		Short: "Give the origin a timetable's lines, so that a bus's tablets can follow one by name",
		Long: `Read the lines of GTFS timetables, each a zip file or a folder, and put them in place of those that
the origin has. A tablet then takes a route such as {"line": "500", "direction": 0}.`,
		Args: cobra.MinimumNArgs(1),
	}
	return withFleet(cmd, func(ctx context.Context, client *fleetapi.Client, out io.Writer, paths []string) error {
		lines, err := readLines(paths, cmd.ErrOrStderr())
		if err != nil {
			return err
		}
		set, err := client.SetLines(ctx, lines)
		if err != nil {
			return err
		}
		_, err = fmt.Fprintf(out, "loaded %d ways of lines, of which %d pass an access point; a tablet downloads %s to follow routes\n",
			len(lines), set.Passing, byteSize(int64(set.AtlasBytes)))
		return err
	})
}

// readLines prints one note for each kind of thing that it dropped or mended.
func readLines(paths []string, notes io.Writer) (lines []fleetapi.Line, err error) {
	examples := map[string][]string{}
	note := func(what, example string) { examples[what] = append(examples[what], example) }
	var all []*gtfs.Feed
	for _, path := range paths {
		feeds, err := gtfs.Load(path, note)
		if err != nil {
			return nil, err
		}
		all = append(all, feeds...)
	}
	year, month, day := time.Now().Date()
	lines = linesOf(all, time.Date(year, month, day, 0, 0, 0, 0, time.UTC), note)
	for _, what := range slices.Sorted(maps.Keys(examples)) {
		fmt.Fprintf(notes, "note: %d %s, such as %q\n", len(examples[what]), what, examples[what][0])
	}
	if len(lines) == 0 {
		return nil, errors.New("no line has a course that can be followed")
	}
	return lines, nil
}

// linesOf leaves out what has ended before today, unless all has.
func linesOf(feeds []*gtfs.Feed, today time.Time, note gtfs.Noter) (lines []fleetapi.Line) {
	if !slices.ContainsFunc(feeds, func(feed *gtfs.Feed) bool { return !feed.EndedBefore(today) }) {
		note("timetables have ended, and their courses may be out of date", feeds[0].Name)
		today = time.Time{}
	}
	ways := make([][]gtfs.Way, len(feeds))
	for i, feed := range feeds {
		ways[i] = feed.Ways(today)
		noteEnded(feed, ways[i], note)
	}
	ways = withoutLaterEditions(ways, today, note)
	firstFeed, shared := map[string]int{}, map[string]bool{}
	for i := range feeds {
		for _, way := range ways[i] {
			if first, known := firstFeed[way.Route]; known {
				shared[way.Route] = first != i
			} else {
				firstFeed[way.Route] = i
			}
		}
	}
	for i := range feeds {
		for _, way := range ways[i] {
			course := courseOf(way, note)
			if err := atlas.CheckCourse(course); err != nil {
				note("ways dropped: the course can't be followed", way.Line+": "+err.Error())
				continue
			}
			line := atlas.Line{Name: way.Line, ID: way.Route, Direction: way.Direction, Towards: way.Towards}
			if shared[way.Route] {
				line.ID = fmt.Sprintf("%d/%s", i+1, way.Route)
				note("ways have their timetable's number before their ID, which is another timetable's too", line.ID)
			}
			lines = append(lines, fleetapi.Line{Line: line, Polyline: atlas.EncodePolyline(course)})
		}
	}
	return lines
}

// noteEnded tells of a feed that has no way left, or else of each line, or direction of one, that has none.
func noteEnded(feed *gtfs.Feed, left []gtfs.Way, note gtfs.Noter) {
	if len(left) == 0 {
		note("timetables dropped: they have ended", feed.Name)
		return
	}
	running := map[string][]string{}
	for _, way := range left {
		running[way.Route] = append(running[way.Route], way.Direction)
	}
	told := map[[2]string]bool{}
	for _, trip := range feed.Trips {
		h := trip.Heading
		what, example := "lines dropped: all their trips have ended", h.Line
		if len(running[h.Route]) > 0 {
			what, example = "directions dropped: all their trips have ended", h.Line+", direction "+h.Direction
		}
		if key := [2]string{h.Route, example}; !told[key] && !slices.Contains(running[h.Route], h.Direction) {
			told[key] = true
			note(what, example)
		}
	}
}

// withoutLaterEditions drops each feed's ways of the lines that begin there after today, and sooner in an earlier edition.
func withoutLaterEditions(ways [][]gtfs.Way, today time.Time, note gtfs.Noter) [][]gtfs.Way {
	kept := make([][]gtfs.Way, len(ways))
	for i := range ways {
		begins := map[string]time.Time{}
		for _, way := range ways[i] {
			if day, known := begins[way.Route]; !known || way.Begins.Before(day) {
				begins[way.Route] = way.Begins
			}
		}
		inForce := map[string]bool{}
		for _, way := range ways[i] {
			isEarlier := func(other gtfs.Way) bool { return other.Begins.Before(begins[way.Route]) && sameLine(way, other) }
			if !begins[way.Route].After(today) {
				continue
			}
			runsThisWeek := begins[way.Route].Before(today.AddDate(0, 0, 7))
			for k, feed := range ways {
				isReplaced := func(other gtfs.Way) bool {
					return isEarlier(other) && (k != i || !runsThisWeek || !isBranch(feed, way.Route, other.Route))
				}
				inForce[way.Route] = inForce[way.Route] || slices.ContainsFunc(feed, isReplaced)
			}
		}
		for _, way := range ways[i] {
			if inForce[way.Route] {
				note("ways of a later edition dropped: run this again when it begins", way.Line)
			} else {
				kept[i] = append(kept[i], way)
			}
		}
	}
	return kept
}

// isBranch reports whether a route of a feed goes where another doesn't, and that one runs for as long as it does.
func isBranch(feed []gtfs.Way, route, trunk string) bool {
	var trunkEnds time.Time
	served := map[string]bool{}
	for _, way := range feed {
		if way.Route != trunk {
			continue
		}
		served[way.Towards] = true
		if way.Ends.After(trunkEnds) {
			trunkEnds = way.Ends
		}
	}
	goesElsewhere := slices.ContainsFunc(feed, func(way gtfs.Way) bool { return way.Route == route && !served[way.Towards] })
	outlasts := slices.ContainsFunc(feed, func(way gtfs.Way) bool { return way.Route == route && way.Ends.After(trunkEnds) })
	return goesElsewhere && !outlasts
}

// sameLine reports whether two timetables' ways have one name, and either one ID and a stop in common, or most of their stops.
func sameLine(a, b gtfs.Way) bool {
	const sameStopM = 50
	if a.Line != b.Line {
		return false
	}
	common := 0
	for _, stop := range a.Stops {
		if slices.ContainsFunc(b.Stops, func(other geo.Position) bool { return stop.Distance(other) <= sameStopM }) {
			common++
		}
	}
	return a.Route == b.Route && common > 0 || 2*common > max(len(a.Stops), len(b.Stops))
}

// courseOf gives a way's shape if that passes its stops, and else the stops.
func courseOf(way gtfs.Way, note gtfs.Noter) []geo.Position {
	shape, stops := withoutWild(way.Shape), withoutWild(way.Stops)
	if len(shape) < len(way.Shape) || len(stops) < len(way.Stops) {
		note("ways mended: positions far from the rest are left out", way.Line)
	}
	if len(shape) < 2 {
		note("ways have no shape, and go straight from stop to stop", way.Line)
		return stops
	}
	course, fits := importer.Orient(shape, stops)
	if !fits {
		note("ways go straight from stop to stop: their shape misses their stops", way.Line)
		return stops
	}
	if !slices.Equal(course, shape) {
		note("ways mended: their shape is drawn the other way", way.Line)
	}
	return course
}

func withoutWild(course []geo.Position) []geo.Position {
	course = slices.DeleteFunc(slices.Clone(course), func(at geo.Position) bool { return !at.OnEarth() || at == geo.Position{} })
	if len(course) == 0 {
		return nil
	}
	area := geo.AreaOf(course)
	return slices.DeleteFunc(course, func(at geo.Position) bool { return !area.Holds(at) })
}
