// Package geo lays a city out on a plane, in metres, and finds what is near a point.
package geo

import "math"

const metresPerDegree = 111_195

// Point is a position in metres east and north of a plane's centre.
type Point struct{ X, Y float64 }

// Distance gives the metres between two points.
func (p Point) Distance(q Point) float64 { return math.Sqrt(p.squared(q)) }

// Within reports whether q is at most the given distance away.
func (p Point) Within(q Point, metres float64) bool { return p.squared(q) <= metres*metres }

// Toward gives the point at a share of the way to q.
func (p Point) Toward(q Point, share float64) Point {
	return Point{p.X + (q.X-p.X)*share, p.Y + (q.Y-p.Y)*share}
}

// NearestOn gives the nearest point on the straight line from a to b.
func (p Point) NearestOn(a, b Point) Point {
	along := (p.X-a.X)*(b.X-a.X) + (p.Y-a.Y)*(b.Y-a.Y)
	return a.Toward(b, min(max(along/max(a.squared(b), 1e-9), 0), 1))
}

func (p Point) squared(q Point) float64 { return (p.X-q.X)*(p.X-q.X) + (p.Y-q.Y)*(p.Y-q.Y) }

// Plane is a flat map around one position. Its error is under 1% within 50 km, up to latitude 50.
type Plane struct{ lon, lat, metresPerLon float64 }

// PlaneAt returns the plane centred on a position.
func PlaneAt(lon, lat float64) Plane {
	return Plane{lon, lat, metresPerDegree * math.Cos(lat*math.Pi/180)}
}

// Point gives a position's place on the plane.
func (p Plane) Point(lon, lat float64) Point {
	return Point{math.Remainder(lon-p.lon, 360) * p.metresPerLon, (lat - p.lat) * metresPerDegree}
}

// Degrees is the reverse of Point, rounded to about 10 cm.
func (p Plane) Degrees(at Point) (lon, lat float64) {
	return RoundDegrees(math.Remainder(p.lon+at.X/p.metresPerLon, 360)), RoundDegrees(p.lat + at.Y/metresPerDegree)
}

// RoundDegrees rounds a longitude or latitude to about 10 cm.
func RoundDegrees(degrees float64) float64 { return math.Round(degrees*1e6) / 1e6 }
