package geo

import (
	"cmp"
	"math"
	"slices"
)

// Position is a place in degrees.
type Position struct{ Lon, Lat float64 }

// OnEarth reports whether the numbers can be degrees at all.
func (p Position) OnEarth() bool { return math.Abs(p.Lon) <= 180 && math.Abs(p.Lat) <= 90 }

// Distance gives the metres between two positions: exactly if they are near, and roughly if they are far apart.
func (p Position) Distance(q Position) float64 {
	between := PlaneAt(p.Lon, (p.Lat+q.Lat)/2)
	return between.Point(p.Lon, p.Lat).Distance(between.Point(q.Lon, q.Lat))
}

// Area is a disc that holds a city.
type Area struct {
	Centre  Position
	RadiusM float64
}

// Holds reports whether a position is in the area.
func (a Area) Holds(p Position) bool { return p.OnEarth() && a.Centre.Distance(p) <= a.RadiusM }

// AreaOf gives the area of the main body of some positions, which must be on Earth and not none.
// Each place counts once, so a placeholder can't outvote the city by being repeated.
func AreaOf(positions []Position) Area {
	places := distinct(positions)
	lons, lats := make([]float64, len(places)), make([]float64, len(places))
	for i, p := range places {
		lons[i], lats[i] = p.Lon, p.Lat
	}
	middle := Position{median(lons), median(lats)}
	centre := slices.MinFunc(places, func(a, b Position) int { return cmp.Compare(middle.Distance(a), middle.Distance(b)) })
	metres := make([]float64, len(places))
	for i, p := range places {
		metres[i] = centre.Distance(p)
	}
	return Area{centre, median(metres)}.Grown(positions)
}

// Grown widens the area to take in the positions around it, up to the first wide ring that is empty.
func (a Area) Grown(positions []Position) Area {
	// A suburb lies within this much open country, or within as much again as the city's radius. A
	// wider ring would let in more mistyped digits, and a narrower one would shut out airports.
	const openCountryM = 20_000
	for _, metres := range a.distancesOutside(positions) {
		if metres > 2*a.RadiusM+openCountryM {
			break
		}
		a.RadiusM = metres
	}
	return a
}

// RegionM is the farthest that another town of the same network may lie. Swapped axes or a lost sign throw a position farther.
const RegionM = 200_000

// Strays marks the items, which are on Earth, that lie far from the main body of them. It leaves at least one.
func Strays[T any](items []T, position func(T) Position) []bool {
	if len(items) == 0 {
		return nil
	}
	positions := make([]Position, len(items))
	for i, item := range items {
		positions[i] = position(item)
	}
	return AreaOf(positions).Strays(positions)
}

// Strays marks the positions outside the area, but for those that make up another town of its region.
func (a Area) Strays(positions []Position) []bool {
	const (
		townSideM = 3000 // Places within about this distance vouch for each other,
		fewest    = 3    // if there are more of them than two slips of the same kind would make.
	)
	plane := PlaneAt(a.Centre.Lon, a.Centre.Lat)
	cellOf := func(p Position) Cell { return CellOf(plane.Point(p.Lon, p.Lat), townSideM) }
	region := Area{a.Centre, a.RadiusM + RegionM}
	stray := make([]bool, len(positions))
	var outside []Position
	for i, p := range positions {
		stray[i] = !a.Holds(p)
		if stray[i] && region.Holds(p) {
			outside = append(outside, p)
		}
	}
	company := map[Cell]int{}
	for _, p := range distinct(outside) {
		for _, cell := range cellOf(p).around() {
			company[cell]++
		}
	}
	for i, p := range positions {
		if stray[i] && region.Holds(p) {
			stray[i] = company[cellOf(p)] < fewest
		}
	}
	return stray
}

// distinct rounds the positions to about 100 m, and gives each once, in an order that doesn't depend on theirs.
func distinct(positions []Position) (places []Position) {
	const perDegree = 1000
	seen := map[[2]int32]bool{}
	for _, p := range positions {
		key := [2]int32{int32(math.Round(p.Lon * perDegree)), int32(math.Round(p.Lat * perDegree))}
		if !seen[key] {
			seen[key] = true
			places = append(places, Position{float64(key[0]) / perDegree, float64(key[1]) / perDegree})
		}
	}
	slices.SortFunc(places, func(a, b Position) int { return cmp.Or(cmp.Compare(a.Lon, b.Lon), cmp.Compare(a.Lat, b.Lat)) })
	return places
}

// distancesOutside gives, in rising order, how far from the centre each position is that the area doesn't hold.
func (a Area) distancesOutside(positions []Position) (metres []float64) {
	for _, p := range positions {
		if distance := a.Centre.Distance(p); distance > a.RadiusM {
			metres = append(metres, distance)
		}
	}
	slices.Sort(metres)
	return metres
}

func median(values []float64) float64 {
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

// Spikes marks the points at which a line leaps far away, to come straight back. Doubtful says
// whether nothing vouches for point i, when the line comes from point from.
func Spikes(line []Point, doubtful func(from, i int) bool) []bool {
	const (
		leapM    = 1000 // Shorter ones are common where a road goes round a block or to a turning place.
		sharper  = 2    // the leap, over the distance between the points on either side of it
		mostWild = 10   // points in a row; more are likely a true detour
	)
	wild := make([]bool, len(line))
	for from := 0; from+2 < len(line); from++ {
		out := line[from].Distance(line[from+1])
		if out < leapM {
			continue
		}
		for last := from + 1; last <= from+mostWild && last+1 < len(line) && doubtful(from, last); last++ {
			back := line[last].Distance(line[last+1])
			if back >= leapM && sharper*line[from].Distance(line[last+1]) < min(out, back) {
				for i := from + 1; i <= last; i++ {
					wild[i] = true
				}
				from = last
				break
			}
		}
	}
	return wild
}
