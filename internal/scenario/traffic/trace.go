package traffic

import (
	"fmt"
	"math"

	"velmora.example/roadside.git/internal/base/geo"
	"velmora.example/roadside.git/internal/scenario"
)

// TraceRoads draws a rough road graph from where the fleet drives, for a city that has no map.
func (f Fleet) TraceRoads(plane geo.Plane) (nodes []scenario.Node, roads []scenario.Road) {
	const sideM, slowestKmh, fastestKmh = 120, 5, 130
	junctions := map[geo.Cell]int32{}
	joined := map[[2]int32]bool{}
	var points []geo.Point
	for i := range f.Count {
		for _, path := range f.Vehicle(i).Paths {
			from, before := int32(-1), Fix{}
			path.walk(sideM, f.Seconds, func(cell geo.Cell, here Fix) {
				to, known := junctions[cell]
				if !known {
					to = int32(len(nodes))
					node := scenario.Node{Name: fmt.Sprint("n", to)}
					node.Lon, node.Lat = plane.Degrees(here.Point)
					junctions[cell], nodes, points = to, append(nodes, node), append(points, here.Point)
				}
				if from >= 0 && !joined[[2]int32{from, to}] {
					joined[[2]int32{from, to}] = true
					kmh := 3.6 * before.Distance(here.Point) / max(here.At-before.At, 0.1)
					roads = append(roads, scenario.Road{
						From: from, To: to, LengthM: math.Round(points[from].Distance(points[to])),
						SpeedKmh: math.Round(min(max(kmh, slowestKmh), fastestKmh)),
					})
				}
				from, before = to, here
			})
		}
	}
	return nodes, roads
}
