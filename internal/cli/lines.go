package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"velmora.example/roadside.git/internal/atlas"
	"velmora.example/roadside.git/internal/fleetapi"
	"velmora.example/roadside.git/internal/geo"
	"velmora.example/roadside.git/internal/gtfs"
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
	for _, path := range paths {
		feeds, err := gtfs.Load(path, note)
		if err != nil {
			return nil, err
		}
		for _, feed := range feeds {
			lines = append(lines, linesOf(feed, note)...)
		}
	}
	for _, what := range slices.Sorted(maps.Keys(examples)) {
		fmt.Fprintf(notes, "note: %d %s, such as %q\n", len(examples[what]), what, examples[what][0])
	}
	if len(lines) == 0 {
		return nil, errors.New("no line has a course that can be followed")
	}
	return lines, nil
}

func linesOf(feed *gtfs.Feed, note gtfs.Noter) (lines []fleetapi.Line) {
	for _, way := range feed.Ways() {
		course := withoutWild(way.Course)
		if err := atlas.CheckCourse(course); err != nil {
			note("ways dropped: the course can't be followed", way.Line+": "+err.Error())
			continue
		}
		if len(course) < len(way.Course) {
			note("ways mended: positions far from the rest are left out", way.Line)
		}
		if !way.HasShape {
			note("ways have no shape, and go straight from stop to stop", way.Line)
		}
		line := atlas.Line{Name: way.Line, ID: way.Route, Direction: way.Direction, Towards: way.Towards}
		lines = append(lines, fleetapi.Line{Line: line, Polyline: atlas.EncodePolyline(course)})
	}
	return lines
}

func withoutWild(course []geo.Position) []geo.Position {
	course = slices.DeleteFunc(slices.Clone(course), func(at geo.Position) bool { return !at.OnEarth() || at == geo.Position{} })
	if len(course) == 0 {
		return nil
	}
	area := geo.AreaOf(course)
	return slices.DeleteFunc(course, func(at geo.Position) bool { return !area.Holds(at) })
}
