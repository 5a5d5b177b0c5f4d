package importer

import (
	"slices"

	"velmora.example/roadside.git/internal/base/geo"
	"velmora.example/roadside.git/internal/scenario/gtfs"
	"velmora.example/roadside.git/internal/scenario/traffic"
)

// stopReachM is how far a stop may be from its road, and how far stops may be from their shape on average.
const stopReachM = 200

// Distances that differ by less than sameM differ only by rounding.
const sameM = 0.01

// A course is the line that a trip follows.
type course struct {
	points []geo.Point
	metres []float64 // along the line, up to each point
	calls  []int     // the point of each call
	// astrayM sums how far the stops lie from a shape, and how far they go back along it.
	astrayM float64
}

func (c *course) extend(points ...geo.Point) {
	for _, point := range points {
		var metres float64
		if last := len(c.points) - 1; last >= 0 {
			metres = c.metres[last] + c.points[last].Distance(point)
		}
		c.points, c.metres = append(c.points, point), append(c.metres, metres)
	}
}

func (c *course) call(at geo.Point) {
	c.calls = append(c.calls, len(c.points))
	c.extend(at)
}

// courseVia joins the stops by the points that between gives.
func courseVia(stops []geo.Point, between func(from, to geo.Point) []geo.Point) *course {
	c := &course{}
	for i, stop := range stops {
		if i > 0 {
			c.extend(between(stops[i-1], stop)...)
		}
		c.call(stop)
	}
	return c
}

// courseAlong puts the stops on a shape, in order, so that their distances from it add up to the
// least. Taking the nearest point for each would go wrong where a route passes a place twice.
func courseAlong(shape, stops []geo.Point) (c *course, fits bool) {
	segments := len(shape) - 1
	// least[s] is the cost of the stops so far, with the latest on segment s or an earlier one.
	least, choice := make([]float64, segments), make([][]int32, len(stops))
	for i, stop := range stops {
		choice[i] = make([]int32, segments)
		// Where a shape passes a stop twice, the trip is the shortest: it begins at the later pass, and ends at the earlier.
		tie := sameM
		if i == 0 {
			tie = -sameM
		}
		for s := range segments {
			least[s], choice[i][s] = least[s]+stop.Distance(stop.NearestOn(shape[s], shape[s+1])), int32(s)
			if s > 0 && least[s-1] <= least[s]+tie {
				least[s], choice[i][s] = least[s-1], choice[i][s-1]
			}
		}
	}
	on, limit := make([]int32, len(stops)), int32(segments-1)
	for i := range slices.Backward(stops) {
		limit = choice[i][limit]
		on[i] = limit
	}
	c = &course{astrayM: least[segments-1]}
	for i, stop := range stops {
		if i > 0 {
			c.extend(shape[on[i-1]+1 : on[i]+1]...)
		}
		if i > 0 && on[i] == on[i-1] {
			c.astrayM += max(shape[on[i]].Distance(stops[i-1])-shape[on[i]].Distance(stop), 0)
		}
		c.call(stop.NearestOn(shape[on[i]], shape[on[i]+1]))
	}
	// One misplaced stop doesn't condemn a shape that fits all the others.
	var worst float64
	for i := 1; i < len(stops)-1; i++ {
		worst = max(worst, stops[i].Distance(c.points[c.calls[i]]))
	}
	const fewestToOutvote = 5
	if len(stops) < fewestToOutvote {
		worst = 0
	}
	return c, least[segments-1]-worst <= stopReachM*float64(len(stops))
}

// PartOf gives the part of a shape from a trip's first stop to its last, or nil if the shape misses them.
// Some feeds have one shape for both directions, or for short trips too.
func PartOf(shape, stops []geo.Position) (part []geo.Position, isReversed bool) {
	plane := geo.PlaneAt(shape[0].Lon, shape[0].Lat)
	points := func(positions []geo.Position) (all []geo.Point) {
		for _, at := range positions {
			all = append(all, plane.Point(at.Lon, at.Lat))
		}
		return all
	}
	reversed := slices.Clone(shape)
	slices.Reverse(reversed)
	along, fits := courseAlong(points(shape), points(stops))
	against, fitsAgainst := courseAlong(points(reversed), points(stops))
	isReversed = fitsAgainst && 2*against.astrayM+stopReachM < along.astrayM
	if isReversed {
		along = against
	} else if !fits {
		return nil, false
	}
	for _, point := range along.corners() {
		lon, lat := plane.Degrees(point)
		part = append(part, geo.Position{Lon: lon, Lat: lat})
	}
	if len(part) < 2 { // A round trip may list only its terminus.
		return shape, false
	}
	return part, isReversed
}

// corners gives the course without the calls on its way.
func (c *course) corners() (points []geo.Point) {
	onTheWay := c.calls[1:max(len(c.calls)-1, 1)]
	for i, point := range c.points {
		if !slices.Contains(onTheWay, i) {
			points = append(points, point)
		}
	}
	return slices.CompactFunc(points, func(a, b geo.Point) bool { return a.Within(b, sameM) })
}

// timed puts times to the course. Between two calls with times the speed is even. A call at which no
// time has passed, as happens where times are rounded to minutes, counts as having none.
func (c *course) timed(calls []gtfs.Call) traffic.Path {
	last := len(calls) - 1
	from, left := c.calls[0], calls[0].Leave
	path := traffic.Path{{Point: c.points[from], At: left}}
	for i := 1; i <= last; i++ {
		if calls[i].Arrive <= left && i < last || calls[i].Leave >= calls[last].Arrive && i < last {
			continue
		}
		to := c.calls[i]
		for p := from + 1; p < to; p++ {
			share := (c.metres[p] - c.metres[from]) / max(c.metres[to]-c.metres[from], 1e-9)
			path = append(path, traffic.Fix{Point: c.points[p], At: left + share*(calls[i].Arrive-left)})
		}
		path = append(path, traffic.Fix{Point: c.points[to], At: calls[i].Arrive})
		if from, left = to, calls[i].Leave; i < last {
			path = append(path, traffic.Fix{Point: c.points[to], At: left})
		}
	}
	return path
}

// router finds the roads between stops.
type router struct {
	graph *traffic.Graph
	core  []int32
	index *geo.Index
	found map[[2]geo.Point][]geo.Point
}

// newRouter gives nil if there is no map.
func newRouter(graph *traffic.Graph) *router {
	if graph == nil {
		return nil
	}
	r := &router{graph: graph, core: graph.Core(), index: geo.NewIndex(stopReachM), found: map[[2]geo.Point][]geo.Point{}}
	for _, junction := range r.core {
		r.index.Add(graph.Points[junction])
	}
	return r
}

// between gives the junctions between two stops, or none if the map has no plausible way.
func (r *router) between(from, to geo.Point) []geo.Point {
	const slackS, slowestMetresPerS = 90, 3
	way, known := r.found[[2]geo.Point{from, to}]
	if known {
		return way
	}
	first, fromOnMap := r.index.Nearest(from)
	if last, toOnMap := r.index.Nearest(to); fromOnMap && toOnMap {
		way = r.graph.Route(r.core[first], r.core[last], slackS+from.Distance(to)/slowestMetresPerS)
	}
	r.found[[2]geo.Point{from, to}] = way
	return way
}
