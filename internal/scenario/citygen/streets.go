package citygen

import (
	"fmt"
	"math"
	"math/rand/v2"

	"velmora.example/roadside.git/internal/base/geo"
	"velmora.example/roadside.git/internal/scenario"
)

// Layout is a pattern of streets.
type Layout string

// The layouts.
const (
	Grid   Layout = "grid"   // square blocks, with an avenue at every fifth street
	Radial Layout = "radial" // rings and spokes around a centre
	River  Layout = "river"  // crooked streets with dead ends, on two banks joined by few bridges
)

const (
	blockM      = 280
	avenueEvery = 5
	streetKmh   = 27 // at peak
	avenueKmh   = 35
)

// streets is a road map under construction.
type streets struct {
	plane  geo.Plane
	points []geo.Point
	nodes  []scenario.Node
	roads  []scenario.Road
}

// layOut builds about the given length of two-way streets.
func layOut(layout Layout, plane geo.Plane, metres float64, r *rand.Rand) (*streets, error) {
	s := &streets{plane: plane}
	blocks := metres / blockM
	switch layout {
	case Grid:
		s.lattice(latticeSide(blocks), 0, r, func(_, _, _ int, _ bool) bool { return true })
	case Radial:
		s.rings(max(1, int(math.Round(math.Sqrt(blocks/7)))))
	case River:
		s.river(latticeSide(blocks*1.1), r)
	default:
		return nil, fmt.Errorf("layout %q is not grid, radial or river", layout)
	}
	return s, nil
}

// latticeSide gives the junctions along one side of a square with the given number of blocks' edges.
func latticeSide(edges float64) int { return max(3, int(math.Round(0.5+math.Sqrt(edges/2+0.25)))) }

func (s *streets) junction(at geo.Point) {
	node := scenario.Node{Name: fmt.Sprint("n", len(s.nodes))}
	node.Lon, node.Lat = s.plane.Degrees(at)
	s.points, s.nodes = append(s.points, at), append(s.nodes, node)
}

func (s *streets) join(a, b int, avenue bool) {
	road := scenario.Road{From: int32(a), To: int32(b), LengthM: math.Round(s.points[a].Distance(s.points[b])), SpeedKmh: streetKmh}
	if avenue {
		road.SpeedKmh = avenueKmh
	}
	back := road
	back.From, back.To = road.To, road.From
	s.roads = append(s.roads, road, back)
}

// lattice builds a square of junctions, each moved by up to a share of a block. It joins the
// junction at (x, y) to the one before it in x, and in y, wherever keep agrees.
func (s *streets) lattice(side int, crooked float64, r *rand.Rand, keep func(x, y, fromY int, avenue bool) bool) {
	place := func(i int) float64 { return (float64(i) - float64(side-1)/2 + crooked*(2*r.Float64()-1)) * blockM }
	isAvenue := func(i int) bool { return i%avenueEvery == side/2%avenueEvery }
	for y := range side {
		for x := range side {
			s.junction(geo.Point{X: place(x), Y: place(y)})
			here := y*side + x
			if x > 0 && keep(x, y, y, isAvenue(y)) {
				s.join(here-1, here, isAvenue(y))
			}
			if y > 0 && keep(x, y, y-1, isAvenue(x)) {
				s.join(here-side, here, isAvenue(x))
			}
		}
	}
}

func (s *streets) river(side int, r *rand.Rand) {
	const bridgeEvery, deadEnds, crooked = 2 * avenueEvery, 0.15, 0.3
	north := func(x, y int) bool {
		return float64(y) > float64(side)*(0.5+0.12*math.Sin(6*float64(x)/float64(side)))
	}
	s.lattice(side, crooked, r, func(x, y, fromY int, avenue bool) bool {
		if fromY == y {
			return north(x-1, y) == north(x, y) && (avenue || r.Float64() > deadEnds)
		}
		if north(x, fromY) != north(x, y) {
			return x%bridgeEvery == side/2%bridgeEvery
		}
		return avenue || r.Float64() > deadEnds
	})
}

// rings builds ring roads around a centre. The spokes double in number where they get too far apart.
func (s *streets) rings(count int) {
	const mainSpokes = 6
	s.junction(geo.Point{})
	innerFirst, innerSize, size := 0, 1, mainSpokes
	for ring := 1; ring <= count; ring++ {
		radius := float64(ring) * blockM
		if 2*math.Pi*radius/float64(size) > 1.6*blockM {
			size *= 2
		}
		first := len(s.points)
		for i := range size {
			sin, cos := math.Sincos(2 * math.Pi * float64(i) / float64(size))
			s.junction(geo.Point{X: radius * cos, Y: radius * sin})
		}
		for i := range size {
			s.join(first+i, first+(i+1)%size, ring%(2*avenueEvery) == avenueEvery)
			if ring == 1 || i*innerSize%size == 0 {
				s.join(innerFirst+i*innerSize/size, first+i, i*2*mainSpokes%size == 0)
			}
		}
		innerFirst, innerSize = first, size
	}
}
