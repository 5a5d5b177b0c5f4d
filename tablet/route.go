package tablet

import (
	"context"

	"velmora.example/roadside.git/internal/base/geo"
	"velmora.example/roadside.git/tablet/internal/route"
)

// Position is a place in degrees of longitude and latitude.
type Position = geo.Position

// Route is where a vehicle is going: either a Course, which has a Position at every bend of the roads, or a Line.
// Line is a route_short_name or route_id in the timetable that the origin was given. Direction is its direction_id,
// "0" or "1", and Towards its headsign. Either is enough to tell the way.
type Route = route.Route

// Polyline reads an encoded polyline. Its precision is usually 5 decimal places, and sometimes 6.
// It refuses one that can also be read with heights, as a third of all can: prefer PolylineOf.
func Polyline(text string, precision int) (Route, error) { return route.Polyline(text, precision) }

// PolylineOf is Polyline for a caller who knows whether each position has a height.
func PolylineOf(text string, precision int, heights bool) (Route, error) {
	return route.PolylineOf(text, precision, heights)
}

// GeoJSON reads a GeoJSON line: bare, in a Feature or in a FeatureCollection.
func GeoJSON(body []byte) (Route, error) { return route.GeoJSON(body) }

// Follow tells the tablet its route, in place of any other, and gives the access points ahead. The
// vehicle may be anywhere along it.
//
// The first call downloads the city's atlas from the access point in range. If there is none, or
// ctx ends first, the error is ErrRouteKept.
func (t *Tablet) Follow(ctx context.Context, route Route) ([]int32, error) {
	return t.engine.follow(ctx, route)
}

// SetRoute tells the tablet the access points ahead, in order, by their indexes. The tablet moves
// along the list by itself. An empty one means that the route is not known.
func (t *Tablet) SetRoute(ahead []int32) {
	t.engine.setRoute(ahead)
}
