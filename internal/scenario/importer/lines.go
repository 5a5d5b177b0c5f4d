package importer

import (
	"fmt"
	"slices"
	"strings"

	"velmora.example/roadside.git/internal/scenario/gtfs"
)

// keepChosenLines drops the trips of all other lines, and reports whether any trip is left.
func (j *job) keepChosenLines(path string, feed *gtfs.Feed) bool {
	if len(j.Lines) == 0 {
		return true
	}
	all := len(feed.Trips)
	feed.Trips = slices.DeleteFunc(feed.Trips, func(trip *gtfs.Trip) bool {
		j.lines[gtfs.Heading{Route: trip.Heading.Route, Line: trip.Heading.Line}] = true
		return !slices.ContainsFunc(j.Lines, trip.Heading.IsOf)
	})
	j.tell(path, "%d of %d trips are of the chosen lines; the others are dropped", len(feed.Trips), all)
	return len(feed.Trips) > 0
}

// checkLinesFound refuses a chosen line that no timetable has, since a pilot without it would look like the whole.
func (j *job) checkLinesFound() error {
	const mostShown = 20
	for _, chosen := range j.Lines {
		var names []string
		found := false
		for line := range j.lines {
			names, found = append(names, line.Line), found || line.IsOf(chosen)
		}
		if found {
			continue
		}
		slices.Sort(names)
		names = slices.Compact(names)
		return fmt.Errorf("no timetable has a line %q: their %d lines include %s", chosen, len(names), strings.Join(names[:min(len(names), mostShown)], ", "))
	}
	return nil
}
