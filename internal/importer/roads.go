package importer

import (
	"cmp"
	"fmt"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"

	"velmora.example/roadside.git/internal/geo"
	"velmora.example/roadside.git/internal/osm"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/traffic"
)

// bendM is the length of road after which a node is kept for the road's shape, although it is no junction.
const bendM = 80

// peakKmh is the assumed speed at peak on each class of road that vehicles may use. A lower speed limit replaces it.
var peakKmh = map[string]float64{
	"motorway": 80, "trunk": 60, "primary": 40, "secondary": 35, "tertiary": 30, "busway": 35,
	"motorway_link": 50, "trunk_link": 40, "primary_link": 30, "secondary_link": 30, "tertiary_link": 25,
	"unclassified": 25, "residential": 22, "road": 22, "living_street": 10, "service": 12,
}

func (j *job) readMap() error {
	if j.Map == "" {
		return nil
	}
	info, err := os.Stat(j.Map)
	if err != nil {
		return err
	}
	if info.IsDir() {
		j.city.Nodes, j.city.Roads, err = scenario.LoadRoads(j.Map)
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
	j.point(j.city.Nodes[0].Lon, (j.extent.South+j.extent.North)/2)
	j.graph = traffic.NewGraph(*j.plane, j.city.Nodes, j.city.Roads)
	return nil
}

func (j *job) readOSM() error {
	m := &streetMap{job: j, uses: map[int64]int{}, junctions: map[int64]int32{}}
	if err := osm.ReadFile(j.Map, m); err != nil {
		return err
	}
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
	uses      map[int64]int // how many streets pass each node
	junctions map[int64]int32
}

type mapNode struct {
	id       int64
	lon, lat float64
}

type street struct {
	nodes             []int64
	kmh               float64
	forward, backward bool
}

func (m *streetMap) Node(id int64, lon, lat float64) {
	m.nodes = append(m.nodes, mapNode{id, lon, lat})
}

func (m *streetMap) Way(way osm.Way) {
	tags := way.Tags
	kmh, drivable := peakKmh[tags["highway"]]
	forBuses := slices.Contains([]string{"yes", "designated"}, cmp.Or(tags["bus"], tags["psv"]))
	closed := slices.Contains([]string{"no", "private"}, cmp.Or(tags["motor_vehicle"], tags["vehicle"], tags["access"]))
	switch {
	case tags["highway"] == "":
	case !drivable || tags["area"] == "yes":
		m.job.count(m.job.Map, "ways dropped: they are paths, tracks, squares or not yet built", fmt.Sprint("way ", way.ID))
	case !forBuses && (closed || tags["service"] != ""):
		m.job.count(m.job.Map, "ways dropped: they are private, driveways or parking aisles", fmt.Sprint("way ", way.ID))
	default:
		s := street{nodes: way.Nodes, kmh: min(kmh, speedLimit(tags["maxspeed"]))}
		s.forward, s.backward = directions(tags)
		m.streets = append(m.streets, s)
		for _, id := range way.Nodes {
			m.uses[id]++
		}
	}
}

// speedLimit reads "50" or "30 mph". Words such as "none" and "signals" set no limit.
func speedLimit(tag string) float64 {
	number, inMiles := strings.CutSuffix(tag, "mph")
	limit, err := strconv.ParseFloat(strings.TrimSpace(number), 64)
	switch {
	case err != nil || !(limit >= 1):
		return math.Inf(1)
	case inMiles:
		return math.Round(limit * 1.609)
	}
	return limit
}

func directions(tags map[string]string) (forward, backward bool) {
	switch tags["oneway"] {
	case "yes", "true", "1":
		return true, false
	case "-1", "reverse":
		return false, true
	case "":
		return true, tags["junction"] != "roundabout" && tags["highway"] != "motorway"
	}
	return true, true
}

// addRoads adds the stretches of a street between the nodes that the file lacks.
func (m *streetMap) addRoads(s street) {
	var stretch []mapNode
	for _, id := range s.nodes {
		at, found := slices.BinarySearchFunc(m.nodes, id, func(n mapNode, id int64) int { return cmp.Compare(n.id, id) })
		if found {
			stretch = append(stretch, m.nodes[at])
			continue
		}
		m.job.count(m.job.Map, "points of roads dropped: the file lacks the node", fmt.Sprint("node ", id))
		m.addStretch(s, stretch)
		stretch = nil
	}
	m.addStretch(s, stretch)
}

func (m *streetMap) addStretch(s street, nodes []mapNode) {
	city, first, length := &m.job.city, 0, 0.0
	for i := 1; i < len(nodes); i++ {
		length += geo.PlaneAt(nodes[i-1].lon, nodes[i-1].lat).Point(nodes[i].lon, nodes[i].lat).Distance(geo.Point{})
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
		city.Nodes = append(city.Nodes, scenario.Node{Name: fmt.Sprint("n", node.id), Lon: geo.RoundDegrees(node.lon), Lat: geo.RoundDegrees(node.lat)})
	}
	return index
}

// survey compares the positions in one file with the map.
type survey struct {
	job          *job
	file, things string
	on, off      int
}

// place gives the point of a position, and fails if the map shows its latitude and longitude to be swapped.
func (s *survey) place(name string, lon, lat float64) (geo.Point, error) {
	if j := s.job; j.graph != nil && !j.extent.Holds(lon, lat) {
		if err := j.extent.CheckAxes(lon, lat); err != nil {
			return geo.Point{}, err
		}
		s.off++
		j.count(s.file, s.things+" kept, although they are off the map", name)
	} else {
		s.on++
	}
	return s.job.point(lon, lat), nil
}

// finish fails if nothing was on the map.
func (s *survey) finish() error {
	if s.on == 0 && s.off > 0 {
		return fmt.Errorf("%s: all %d %s are off the map %s: is it of the same city?", s.file, s.off, s.things, s.job.Map)
	}
	return nil
}
