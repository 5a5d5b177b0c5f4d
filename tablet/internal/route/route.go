// Package route reads where a vehicle is going, and finds the access points along it.
package route

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"velmora.example/roadside.git/internal/base/geo"
	"velmora.example/roadside.git/internal/model/atlas"
)

const (
	// longestStraightM is more than a city's roads run without a bend. A longer step comes from a coordinate
	// that is mistyped, or 0 for want of one.
	longestStraightM = 50e3
)

// Route is where a vehicle is going: either a Course or a Line.
type Route struct {
	// Course follows the roads, with a position at every bend.
	Course []geo.Position
	// Line is a route_short_name or route_id in the timetable that the origin was given. Direction is
	// its direction_id, "0" or "1", and Towards its headsign. Either is enough to tell the way.
	Line, Direction, Towards string
}

// Polyline reads an encoded polyline. Its precision is usually 5 decimal places, and sometimes 6.
// It refuses one that can also be read with heights, as a third of all can: prefer PolylineOf.
func Polyline(text string, precision int) (Route, error) {
	if atlas.MayHaveHeights(text) {
		return Route{}, errors.New(`the polyline can be read with heights or without: give "heights": true if it has them, or false if not`)
	}
	return PolylineOf(text, precision, false)
}

// PolylineOf is Polyline for a caller who knows whether each position has a height.
func PolylineOf(text string, precision int, heights bool) (Route, error) {
	// A backslash is one of the code's characters. Doubled, it puts latitudes in the place of longitudes.
	pairs := strings.Count(text, `\\`)
	if pairs > 1 && 2*pairs == strings.Count(text, `\`) {
		return Route{}, errors.New("every backslash in the polyline is doubled: it was escaped once too often")
	}
	decode := atlas.DecodePolyline
	if heights {
		decode = atlas.DecodePolylineWithHeights
	}
	course, err := decode(text, precision)
	return Route{Course: course}, err
}

// GeoJSON reads a GeoJSON line: bare, in a Feature or in a FeatureCollection.
func GeoJSON(body []byte) (Route, error) {
	course, err := atlas.DecodeGeoJSON(body)
	return Route{Course: course}, err
}

// Check refuses a route that is neither a course along roads nor a line.
func (r *Route) Check() error {
	switch {
	case r.Line == "" && r.Direction+r.Towards != "":
		return errors.New("a direction or a headsign needs a line")
	case r.Line == "":
		return checkRoads(r.Course)
	case len(r.Course) > 0:
		return errors.New("a route is a course or a line, not both")
	case !slices.Contains([]string{"", "0", "1"}, r.Direction):
		return errors.New("a direction is 0 or 1")
	}
	return nil
}

// checkRoads refuses a course that can't be along roads.
func checkRoads(course []geo.Position) error {
	if err := atlas.CheckCourse(course); err != nil {
		return err
	}
	for i, at := range course[1:] {
		metres := at.Distance(course[i])
		if metres > longestStraightM {
			return fmt.Errorf("the route leaps %.0f km to position %d, at longitude %g and latitude %g", metres/1e3, i+2, at.Lon, at.Lat)
		}
	}
	return nil
}

// Passes gives the access points along the route, in order.
func (r *Route) Passes(a *atlas.Atlas) ([]int32, error) {
	if r.Line != "" {
		return a.OnLine(r.Line, r.Direction, r.Towards)
	}
	return a.Along(r.Course)
}

// ErrKept means that a tablet doesn't yet know where the access points are.
var ErrKept = errors.New("the route is kept until an access point can tell the tablet where the others are")
