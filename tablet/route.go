package tablet

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/geo"
	"velmora.example/roadside.git/internal/base/strictjson"
	"velmora.example/roadside.git/internal/model/atlas"
)

const (
	// maxRouteBytes holds a day's route as GeoJSON, with a position every few metres.
	maxRouteBytes = 4 << 20
	// routeWait is how long PUT /route waits for the atlas before it answers that the route is kept.
	// It covers the download, and stays under callers' usual timeouts.
	routeWait = 3 * time.Second
	// longestStraightM is more than a city's roads run without a bend. A longer step comes from a coordinate
	// that is mistyped, or 0 for want of one.
	longestStraightM = 50e3
)

// Position is a place in degrees of longitude and latitude.
type Position = geo.Position

// Route is where a vehicle is going: either a Course or a Line.
type Route struct {
	// Course follows the roads, with a position at every bend.
	Course []Position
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

func (r *Route) check() error {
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
func checkRoads(course []Position) error {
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

func (r *Route) passes(a *atlas.Atlas) ([]int32, error) {
	if r.Line != "" {
		return a.OnLine(r.Line, r.Direction, r.Towards)
	}
	return a.Along(r.Course)
}

// routeRequest is a body of PUT /route that is neither a list nor GeoJSON.
type routeRequest struct {
	Polyline  string      `json:"polyline"`
	Precision *int        `json:"precision"`
	Heights   *bool       `json:"heights"`
	Line      word        `json:"line"`
	Direction json.Number `json:"direction"`
	Towards   string      `json:"towards"`
}

// A word is a string that may also be sent as a number, as a line's name often is.
type word string

func (w *word) UnmarshalJSON(value []byte) error {
	if json.Unmarshal(value, (*json.Number)(w)) == nil {
		return nil
	}
	return json.Unmarshal(value, (*string)(w))
}

// readRoute reads a JSON object in any of a route's forms.
func readRoute(body []byte) (Route, error) {
	var kind struct {
		Type *string `json:"type"`
	}
	if json.Unmarshal(body, &kind) == nil && kind.Type != nil {
		return GeoJSON(body)
	}
	var request routeRequest
	if err := strictjson.Unmarshal(body, &request); err != nil {
		return Route{}, err
	}
	if (request.Polyline == "") == (request.Line == "") {
		return Route{}, errors.New(`give a "polyline", a "line", GeoJSON, or a list of access points`)
	}
	route := Route{Line: string(request.Line), Direction: request.Direction.String(), Towards: request.Towards}
	if request.Line != "" && (request.Precision != nil || request.Heights != nil) {
		return Route{}, errors.New(`"precision" or "heights" needs a polyline`)
	}
	if request.Line != "" {
		return route, nil
	}
	decoded, err := request.decode()
	route.Course = decoded.Course
	return route, err
}

func (r *routeRequest) decode() (Route, error) {
	precision := *cmp.Or(r.Precision, new(atlas.UsualPrecision))
	if r.Heights == nil {
		return Polyline(r.Polyline, precision)
	}
	return PolylineOf(r.Polyline, precision, *r.Heights)
}

// putRoute answers with the access points ahead.
func (s *server) putRoute(w http.ResponseWriter, r *http.Request) error {
	var body json.RawMessage
	if err := wire.JSON.Read(r, maxRouteBytes, &body); err != nil {
		return err
	}
	if !bytes.HasPrefix(body, []byte("{")) {
		return s.putIndexes(w, body)
	}
	route, err := readRoute(body)
	if err == nil {
		err = route.check()
	}
	if err != nil {
		return wire.Errorf(http.StatusBadRequest, "the route: %v", err)
	}
	ctx, cancel := context.WithTimeout(r.Context(), routeWait)
	defer cancel()
	ahead, err := s.tablet.Follow(ctx, route)
	switch {
	case errors.Is(err, ErrRouteKept):
		wire.SetType(w, wire.TypeJSON)
		w.WriteHeader(http.StatusAccepted)
		_, _ = w.Write([]byte("[]")) // The caller may be gone.
		return nil
	case err != nil:
		return wire.Errorf(http.StatusUnprocessableEntity, "%v", err)
	}
	return wire.JSON.Write(w, ahead)
}

func (s *server) putIndexes(w http.ResponseWriter, body []byte) error {
	var ahead []int32
	err := strictjson.Unmarshal(body, &ahead)
	if err != nil || slices.ContainsFunc(ahead, func(ap int32) bool { return ap < 0 }) {
		return wire.Errorf(http.StatusBadRequest, "a list is of access points' indexes, from 0: send coordinates as a GeoJSON LineString")
	}
	s.tablet.SetRoute(ahead)
	return wire.JSON.Write(w, ahead)
}
