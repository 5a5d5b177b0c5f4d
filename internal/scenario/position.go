package scenario

import (
	"fmt"
	"log/slog"
	"math"
	"slices"

	"velmora.example/roadside.git/internal/base/geo"
	"velmora.example/roadside.git/internal/base/table"
)

// Position reads a longitude and a latitude, in degrees, from two columns.
func Position(row *table.Row, lonColumn, latColumn int) (lon, lat float64) {
	lon, lat = row.Float(lonColumn, -180, 180), row.Float(latColumn, -180, 180)
	if math.Abs(lat) > 90 {
		row.Fail(latColumn, "is beyond the pole: are latitude and longitude swapped?")
	}
	return lon, lat
}

// Extent is the box around a map, in degrees.
type Extent struct{ West, South, East, North float64 }

// ExtentOf gives the box around the junctions, with a margin of about 5 km. It holds nothing if there are none.
func ExtentOf(nodes []Node) Extent {
	const margin = 0.05
	box := Extent{math.Inf(1), math.Inf(1), math.Inf(-1), math.Inf(-1)}
	for _, node := range nodes {
		box.West, box.East = min(box.West, node.Lon-margin), max(box.East, node.Lon+margin)
		box.South, box.North = min(box.South, node.Lat-margin), max(box.North, node.Lat+margin)
	}
	return box
}

// Holds reports whether a position is in the box.
func (e Extent) Holds(lon, lat float64) bool {
	return lon >= e.West && lon <= e.East && lat >= e.South && lat <= e.North
}

// CheckAxes fails for a position that is off the map, but on it with latitude and longitude swapped.
func (e Extent) CheckAxes(lon, lat float64) error {
	if e.Holds(lon, lat) || !e.Holds(lat, lon) {
		return nil
	}
	return fmt.Errorf("latitude and longitude are swapped: lon %v, lat %v is off the map, and lon %v, lat %v is on it", lon, lat, lat, lon)
}

// CheckAxes fails if the map shows that an access point has its latitude and longitude swapped.
func CheckAxes(nodes []Node, aps []AP) error {
	box := ExtentOf(nodes)
	for _, ap := range aps {
		if err := box.CheckAxes(ap.Lon, ap.Lat); err != nil {
			return fmt.Errorf("access point %q: %w", ap.Name, err)
		}
	}
	return nil
}

func (n Node) position() geo.Position { return geo.Position{Lon: n.Lon, Lat: n.Lat} }

// warnOfStrays names the first access point that lies far from the rest. It stays in the city, since contacts name it.
func warnOfStrays(aps []AP) {
	stray := geo.Strays(aps, func(ap AP) geo.Position { return geo.Position{Lon: ap.Lon, Lat: ap.Lat} })
	if first := slices.Index(stray, true); first >= 0 {
		slog.Warn("an access point lies far from all the others: is its position wrong?", "ap", aps[first].Name, "lon", aps[first].Lon, "lat", aps[first].Lat)
	}
}

// WildNodes marks the junctions that lie far from all others, or much farther from their neighbours than their roads are long.
func WildNodes(nodes []Node, roads []Road) []bool {
	const slackM, stretch = 1000, 3 // Lengths may be rough, or drawn for a simpler map.
	wild := geo.Strays(nodes, Node.position)
	fits := make([]bool, len(nodes))
	for _, road := range roads {
		if nodes[road.From].position().Distance(nodes[road.To].position()) <= slackM+stretch*road.LengthM {
			fits[road.From], fits[road.To] = true, true
		}
	}
	for _, road := range roads {
		for _, ends := range [][2]int32{{road.From, road.To}, {road.To, road.From}} {
			// The other end must be sound, since a road alone doesn't show which of its ends is wrong.
			wild[ends[0]] = wild[ends[0]] || !fits[ends[0]] && fits[ends[1]]
		}
	}
	return wild
}

// Segments gives the two ends of each road as lon, lat, lon, lat, for drawing. A two-way road comes once,
// and one to a wild junction is left out.
func Segments(nodes []Node, roads []Road) [][4]float32 {
	segments, drawn := [][4]float32{}, map[[2]int32]bool{}
	wild := WildNodes(nodes, roads)
	for _, road := range roads {
		if wild[road.From] || wild[road.To] {
			continue
		}
		if ends := [2]int32{min(road.From, road.To), max(road.From, road.To)}; !drawn[ends] {
			drawn[ends] = true
			from, to := nodes[road.From], nodes[road.To]
			segments = append(segments, [4]float32{float32(from.Lon), float32(from.Lat), float32(to.Lon), float32(to.Lat)})
		}
	}
	return segments
}
