package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/base/geo"
	"velmora.example/roadside.git/internal/model/atlas"
	"velmora.example/roadside.git/internal/scenario/gtfs"
	"velmora.example/roadside.git/internal/scenario/importer"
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
	ways = foldLaterEditions(ways, today, note)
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

// foldLaterEditions makes each route that begins after today a part of the same line that begins sooner, if there is one.
// It may be a branch, a diversion or the next edition, and nothing says which. So its ways to new places are added, after
// the line's own: a bus that names one gets it, and any other gets today's course.
func foldLaterEditions(ways [][]gtfs.Way, today time.Time, note gtfs.Noter) [][]gtfs.Way {
	kept := make([][]gtfs.Way, len(ways))
	var later []route
	for feed := range ways {
		for _, r := range routesOf(feed, ways[feed]) {
			if r.begins.After(today) {
				later = append(later, r)
			} else {
				kept[feed] = append(kept[feed], r.ways...)
			}
		}
	}
	slices.SortStableFunc(later, func(a, b route) int { return a.begins.Compare(b.begins) })
	for _, r := range later {
		feed, id := r.earlierIn(kept)
		if feed < 0 {
			kept[r.feed] = append(kept[r.feed], r.ways...)
			continue
		}
		for _, way := range r.ways {
			folded := way
			folded.Route = id
			if slices.ContainsFunc(kept[feed], func(other gtfs.Way) bool { return other.Heading == folded.Heading }) {
				note("ways of a later edition dropped: run this again when it begins", way.Line)
			} else {
				kept[feed] = append(kept[feed], folded)
			}
			if feed == r.feed && !strings.EqualFold(way.Route, way.Line) { // Its own ID means nothing else there.
				way.Line = way.Route
				kept[feed] = append(kept[feed], way)
			}
		}
	}
	return kept
}

// route has the ways with one route_id in one feed, the most frequent first.
type route struct {
	feed   int
	ways   []gtfs.Way
	begins time.Time
}

func routesOf(feed int, ways []gtfs.Way) (routes []route) {
	index := map[string]int{}
	for _, way := range ways {
		if _, known := index[way.Route]; !known {
			index[way.Route] = len(routes)
			routes = append(routes, route{feed: feed, begins: way.Begins})
		}
		r := &routes[index[way.Route]]
		r.ways = append(r.ways, way)
		if way.Begins.Before(r.begins) {
			r.begins = way.Begins
		}
	}
	return routes
}

// earlierIn finds the same line with an earlier first day. The feed is -1 if there is none.
func (r route) earlierIn(feeds [][]gtfs.Way) (feed int, id string) {
	for feed, ways := range feeds {
		for _, other := range ways {
			if other.Begins.Before(r.begins) && slices.ContainsFunc(r.ways, func(way gtfs.Way) bool { return sameLine(way, other) }) {
				return feed, other.Route
			}
		}
	}
	return -1, ""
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

// courseOf gives a way's part of its shape if that passes its stops, and else the stops.
func courseOf(way gtfs.Way, note gtfs.Noter) []geo.Position {
	shape, stops := withoutWild(way.Shape), withoutWild(way.Stops)
	if len(shape) < len(way.Shape) || len(stops) < len(way.Stops) {
		note("ways mended: positions far from the rest are left out", way.Line)
	}
	if len(shape) < 2 || len(stops) == 0 {
		note("ways have no shape, and go straight from stop to stop", way.Line)
		return stops
	}
	course, isReversed := importer.PartOf(shape, stops)
	if course == nil {
		note("ways go straight from stop to stop: their shape misses their stops", way.Line)
		return stops
	}
	if isReversed {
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
