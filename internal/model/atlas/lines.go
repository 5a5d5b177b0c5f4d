package atlas

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"velmora.example/roadside.git/internal/base/geo"
)

// shownChoices is how many ways of a line an error lists.
const shownChoices = 8

// Line names one way of a line in the timetable, in the words of GTFS.
type Line struct {
	// Name is the route_short_name, and ID the route_id.
	Name string `json:"name" wire:"required"`
	ID   string `json:"id"`
	// Direction is the direction_id: "0", "1", or empty if the timetable has none.
	Direction string `json:"direction"`
	// Towards is the trip_headsign, or else the last stop's name.
	Towards string `json:"towards"`
}

type passingLine struct {
	Line
	passed []int32
}

// AddLine enters a way of a line, whose course has passed CheckCourse. Add the most frequent ways
// first, and all before the atlas is shared. It gives the number of access points passed.
func (a *Atlas) AddLine(line Line, course []geo.Position) int {
	passed, _ := a.Along(course) // A line that passes none is still known by name.
	a.lines = append(a.lines, passingLine{line, passed})
	return len(passed)
}

// OnLine gives the access points along a line. Name may be its name or its ID, with "name:" or "id:" before
// it if that is also another line's. Direction and towards may be empty, as long as what is given tells
// which way it goes. Of the ways in one direction, the most frequent is taken.
func (a *Atlas) OnLine(name, direction, towards string) ([]int32, error) {
	way, err := a.findWay(name, direction, towards)
	if err == nil && len(way.passed) == 0 {
		return nil, fmt.Errorf("%w on the line %q", ErrNoAccessPoint, name)
	}
	return slices.Clone(way.passed), err
}

// LineName gives the timetable's name for the line that OnLine finds, or "" if it finds none.
func (a *Atlas) LineName(name, direction, towards string) string {
	way, _ := a.findWay(name, direction, towards)
	return way.Name
}

func (a *Atlas) findWay(name, direction, towards string) (passingLine, error) {
	if len(a.lines) == 0 {
		return passingLine{}, errors.New("the origin has no timetable: give it one with `roadside lines`")
	}
	ways := keep(a.lines, func(l passingLine) bool { return l.isCalled(name) })
	if len(ways) == 0 {
		return passingLine{}, fmt.Errorf("the timetable has no line %.60q", name)
	}
	matches := keep(ways, func(l passingLine) bool {
		return (direction == "" || l.Direction == direction) && (towards == "" || strings.EqualFold(l.Towards, towards))
	})
	switch {
	case len(matches) == 0:
		return passingLine{}, fmt.Errorf("the line %q doesn't go that way: it has %s", name, listWays(ways))
	case slices.ContainsFunc(matches, func(l passingLine) bool { return l.ID != matches[0].ID }):
		return passingLine{}, fmt.Errorf(`%q stands for several lines, so put "name:" before a name or "id:" before an ID: there are %s`, name, listWays(matches))
	case slices.ContainsFunc(matches, func(l passingLine) bool { return !l.goesWith(matches[0].Line) }):
		return passingLine{}, fmt.Errorf("say which way the line %q goes: it has %s", name, listWays(matches))
	}
	return matches[0], nil
}

func (l Line) isCalled(name string) bool {
	return strings.EqualFold(l.Name, name) || strings.EqualFold("name:"+l.Name, name) || l.ID == name || "id:"+l.ID == name
}

// goesWith reports whether two ways of a line are known to go in one direction.
func (l Line) goesWith(other Line) bool {
	return cmp.Or(l.Direction, l.Towards) == cmp.Or(other.Direction, other.Towards)
}

func keep(lines []passingLine, wanted func(passingLine) bool) []passingLine {
	return slices.DeleteFunc(slices.Clone(lines), func(l passingLine) bool { return !wanted(l) })
}

func listWays(ways []passingLine) string {
	var texts []string
	for _, l := range ways[:min(len(ways), shownChoices)] {
		text := fmt.Sprintf("%q with the ID %q towards %q", l.Name, l.ID, l.Towards)
		if l.Direction != "" {
			text += " in direction " + l.Direction
		}
		texts = append(texts, text)
	}
	return strings.Join(texts, "; ")
}
