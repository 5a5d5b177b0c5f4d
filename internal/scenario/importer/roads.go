package importer

import (
	"cmp"
	"fmt"
	"math"
	"os"
	"slices"

	"velmora.example/roadside.git/internal/base/geo"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/osm"
	"velmora.example/roadside.git/internal/scenario/traffic"
)

// bendM is the length of road after which a node is kept for the road's shape, although it is no junction.
const bendM = 80

// peakKmh is the assumed speed at peak on each class of road that vehicles may use. A lower speed limit replaces it.
var peakKmh = map[string]float64{
	"motorway": 80, "trunk": 60, "primary": 40, "secondary": 35, "tertiary": 30, "busway": 35, "bus_guideway": 35,
	"motorway_link": 50, "trunk_link": 40, "primary_link": 30, "secondary_link": 30, "tertiary_link": 25,
	"unclassified": 25, "residential": 22, "road": 22, "living_street": 10, "service": 12,
}

// pathKmh is the speed on a pedestrian street or a track that is open to vehicles.
const pathKmh = 10

func (j *job) readMap() error {
	if j.Map == "" {
		return nil
	}
	info, err := os.Stat(j.Map)
	if err != nil {
		return err
	}
	if info.IsDir() {
		err = j.readRoadTables()
	} else {
		err = j.readOSM()
	}
	if err != nil {
		return err
	}
	if len(j.city.Roads) == 0 {
		return fmt.Errorf("%s: the map has no road that a vehicle may use", j.Map)
	}
	j.extent = scenario.ExtentOf(j.city.Nodes)
	centre := geo.Position{Lon: (j.extent.West + j.extent.East) / 2, Lat: (j.extent.South + j.extent.North) / 2}
	j.mapArea = geo.Area{Centre: centre}
	for _, lat := range []float64{j.extent.South, j.extent.North} {
		j.mapArea.RadiusM = max(j.mapArea.RadiusM, centre.Distance(geo.Position{Lon: j.extent.West, Lat: lat}))
	}
	j.point(geo.Position{Lon: j.city.Nodes[0].Lon, Lat: centre.Lat})
	j.graph = traffic.NewGraph(*j.plane, j.city.Nodes, j.city.Roads)
	return nil
}

// readRoadTables reads nodes.csv and roads.csv, without the junctions that are wild and their roads.
func (j *job) readRoadTables() error {
	nodes, roads, err := scenario.LoadRoads(j.Map)
	if err != nil {
		return err
	}
	wild := scenario.WildNodes(nodes, roads)
	index := make([]int32, len(nodes))
	for i, node := range nodes {
		index[i] = int32(len(j.city.Nodes))
		if wild[i] {
			j.count(j.Map, "junctions of nodes.csv dropped, with their roads: they lie far from the rest", node.Name)
		} else {
			j.city.Nodes = append(j.city.Nodes, node)
		}
	}
	for _, road := range roads {
		if !wild[road.From] && !wild[road.To] {
			road.From, road.To = index[road.From], index[road.To]
			j.city.Roads = append(j.city.Roads, road)
		}
	}
	return nil
}

func (j *job) readOSM() error {
	m := &streetMap{job: j, uses: map[int64]int{}, junctions: map[int64]int32{}, seen: map[int64]bool{}}
	if err := osm.ReadFile(j.Map, m); err != nil {
		return err
	}
	m.markStrays()
	slices.SortFunc(m.nodes, func(a, b mapNode) int { return cmp.Compare(a.id, b.id) })
	for _, street := range m.streets {
		m.addRoads(street)
	}
	return nil
}

// streetMap collects an OpenStreetMap file, and turns it into the city's roads.
type streetMap struct {
	job       *job
	nodes     []mapNode
	streets   []street
	seen      map[int64]bool // the streets' ways
	uses      map[int64]int  // how many streets pass each node
	junctions map[int64]int32
}

type mapNode struct {
	id int64
	geo.Position
	stray bool
}

type street struct {
	nodes             []int64
	kmh               float64
	forward, backward bool
}

func (m *streetMap) Node(id int64, lon, lat float64) {
	m.nodes = append(m.nodes, mapNode{id: id, Position: geo.Position{Lon: lon, Lat: lat}})
}

func (m *streetMap) Way(way osm.Way) {
	s := street{nodes: way.Nodes}
	s.forward, s.backward = way.Directions()
	switch {
	case way.Tags["highway"] == "":
	case m.seen[way.ID]:
		m.job.count(m.job.Map, "ways dropped: they are listed twice", fmt.Sprint("way ", way.ID))
	case s.forward || s.backward:
		s.kmh = min(cmp.Or(peakKmh[way.Tags["highway"]], pathKmh), way.LimitKmh())
		m.streets = append(m.streets, s)
		m.seen[way.ID] = true
		for _, id := range way.Nodes {
			m.uses[id]++
		}
	case way.IsRoad():
		m.job.count(m.job.Map, "ways dropped: they are private, driveways or parking aisles", fmt.Sprint("way ", way.ID))
	default:
		m.job.count(m.job.Map, "ways dropped: they are paths, tracks, squares or not yet built", fmt.Sprint("way ", way.ID))
	}
}

// markStrays keeps only the nodes of streets, and marks those that lie far from the city.
func (m *streetMap) markStrays() {
	m.nodes = slices.DeleteFunc(m.nodes, func(n mapNode) bool { return m.uses[n.id] == 0 })
	for i, stray := range geo.Strays(m.nodes, func(n mapNode) geo.Position { return n.Position }) {
		m.nodes[i].stray = stray
	}
}

// addRoads adds the stretches of a street between the nodes that the file lacks.
func (m *streetMap) addRoads(s street) {
	var stretch []mapNode
	for _, id := range s.nodes {
		at, found := slices.BinarySearchFunc(m.nodes, id, func(n mapNode, id int64) int { return cmp.Compare(n.id, id) })
		switch {
		case !found:
			m.job.count(m.job.Map, "points of roads dropped: the file lacks the node", fmt.Sprint("node ", id))
			m.addStretch(s, m.withoutSpikes(stretch))
			stretch = nil
		case m.nodes[at].stray:
			m.noteWild(id)
		default:
			stretch = append(stretch, m.nodes[at])
		}
	}
	m.addStretch(s, m.withoutSpikes(stretch))
}

func (m *streetMap) noteWild(id int64) {
	m.job.count(m.job.Map, "points of roads dropped: they lie far from the rest", fmt.Sprint("node ", id))
}

func (m *streetMap) withoutSpikes(nodes []mapNode) []mapNode {
	line := make([]geo.Point, len(nodes))
	for i, node := range nodes {
		line[i] = geo.PlaneAt(nodes[0].Lon, nodes[0].Lat).Point(node.Lon, node.Lat)
	}
	// A ring with long sides also leaps away and comes back, but by way of several corners.
	wild := geo.Spikes(line, func(from, i int) bool { return i == from+1 })
	for i, node := range nodes {
		if wild[i] {
			m.noteWild(node.id)
		}
	}
	return without(nodes, wild)
}

func (m *streetMap) addStretch(s street, nodes []mapNode) {
	city, first, length := &m.job.city, 0, 0.0
	for i := 1; i < len(nodes); i++ {
		length += nodes[i-1].Distance(nodes[i].Position)
		if i < len(nodes)-1 && m.uses[nodes[i].id] == 1 && length < bendM {
			continue
		}
		road := scenario.Road{From: m.junction(nodes[first]), To: m.junction(nodes[i]), LengthM: math.Round(10*length) / 10, SpeedKmh: s.kmh}
		if s.forward && road.From != road.To {
			city.Roads = append(city.Roads, road)
		}
		if road.From, road.To = road.To, road.From; s.backward && road.From != road.To {
			city.Roads = append(city.Roads, road)
		}
		first, length = i, 0
	}
}

func (m *streetMap) junction(node mapNode) int32 {
	index, known := m.junctions[node.id]
	if city := &m.job.city; !known {
		index = int32(len(city.Nodes))
		m.junctions[node.id] = index
		city.Nodes = append(city.Nodes, scenario.Node{Name: fmt.Sprint("n", node.id), Lon: geo.RoundDegrees(node.Lon), Lat: geo.RoundDegrees(node.Lat)})
	}
	return index
}
