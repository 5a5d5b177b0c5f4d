package traffic

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"velmora.example/roadside.git/internal/base/geo"
	"velmora.example/roadside.git/internal/scenario"
)

const (
	spotSideM      = 20
	spacingOfRange = 1.3 // least distance between sites, in radio ranges
	apsPerDistrict = 240
	// A survey follows leastSurveyed vehicles, or one for every sitesPerSurveyed. Fewer miss the quiet roads.
	leastSurveyed, sitesPerSurveyed = 6000, 2
)

// A spot is a small square that vehicles pass through.
type spot struct {
	at     geo.Point // where the first of them was seen, so it is on a road
	passes int
}

// Sites proposes at most the given number of sites for access points, busiest roads first, about
// as far apart as leaves no gap. It gives fewer when every road in use has its share.
func (f Fleet) Sites(most int, rangeM float64) []geo.Point {
	return spread(f.survey(leastSurveyed), most, rangeM*spacingOfRange)
}

// ExactSites is Sites for exactly count access points, which stand closer together if they must.
func (f Fleet) ExactSites(count int, rangeM float64) ([]geo.Point, error) {
	spots := f.survey(max(leastSurveyed, count/sitesPerSurveyed))
	var sites []geo.Point
	for spacing := rangeM * spacingOfRange; spacing >= spotSideM; spacing *= 0.9 {
		if sites = spread(spots, count, spacing); len(sites) == count {
			return sites, nil
		}
	}
	return nil, fmt.Errorf("the roads in use have room for only %d access points, not %d", len(sites), count)
}

// survey follows a sample of the fleet, and gives the spots that it passes, busiest first.
func (f Fleet) survey(vehicles int) []spot {
	spots := map[geo.Cell]spot{}
	for i := 0; i < f.Count; i += 1 + f.Count/vehicles {
		for _, path := range f.Vehicle(i).Paths {
			path.countPasses(spots, f.Seconds)
		}
	}
	return slices.SortedFunc(maps.Values(spots), func(a, b spot) int {
		return cmp.Or(cmp.Compare(b.passes, a.passes), cmp.Compare(a.at.X, b.at.X), cmp.Compare(a.at.Y, b.at.Y))
	})
}

func (p Path) countPasses(spots map[geo.Cell]spot, until float64) {
	p.walk(spotSideM, until, func(cell geo.Cell, here Fix) {
		seen := spots[cell]
		if seen.passes++; seen.passes == 1 {
			seen.at = here.Point
		}
		spots[cell] = seen
	})
}

// walk reports each square of the given side that the path enters, from about time 0 until about the given time.
func (p Path) walk(side, until float64, enter func(geo.Cell, Fix)) {
	last := geo.Cell{X: math.MaxInt32}
	for i := 1; i < len(p); i++ {
		if p[i].At < 0 || p[i-1].At > until {
			continue
		}
		steps := math.Ceil(p[i-1].Distance(p[i].Point) / spotSideM)
		for step := range int(steps) {
			share := float64(step) / steps
			here := Fix{p[i-1].Toward(p[i].Point, share), p[i-1].At + share*(p[i].At-p[i-1].At)}
			if cell := geo.CellOf(here.Point, side); cell != last {
				last = cell
				enter(cell, here)
			}
		}
	}
}

func spread(spots []spot, most int, spacing float64) []geo.Point {
	chosen := geo.NewIndex(spacing)
	for _, spot := range spots {
		if len(chosen.Points) == most {
			break
		}
		if _, crowded := chosen.Nearest(spot.at); !crowded {
			chosen.Add(spot.at)
		}
	}
	return chosen.Points
}

// Install gives the city an access point at each site, with the city's usual disk and backhaul.
func Install(city *scenario.City, plane geo.Plane, sites []geo.Point) {
	city.APs = make([]scenario.AP, len(sites))
	for i, site := range sites {
		ap := &city.APs[i]
		ap.Name, ap.StorageGB, ap.BackhaulMbps = fmt.Sprint("ap", i), city.StorageGB, city.BackhaulMbps
		ap.Lon, ap.Lat = plane.Degrees(site)
	}
	Divide(city, sites)
}

// Divide puts the city's access points, which stand at the sites, into compact districts of about
// 240, by halving the map again and again.
func Divide(city *scenario.City, sites []geo.Point) {
	all := make([]int, len(sites))
	for i := range all {
		all[i] = i
	}
	city.Districts = nil
	var divide func(aps []int, districts int, acrossX bool)
	divide = func(aps []int, districts int, acrossX bool) {
		if districts <= 1 {
			for _, ap := range aps {
				city.APs[ap].District = int32(len(city.Districts))
			}
			city.Districts = append(city.Districts, fmt.Sprint("d", len(city.Districts)))
			return
		}
		slices.SortStableFunc(aps, func(a, b int) int {
			if acrossX {
				return cmp.Compare(sites[a].X, sites[b].X)
			}
			return cmp.Compare(sites[a].Y, sites[b].Y)
		})
		cut := len(aps) * (districts / 2) / districts
		divide(aps[:cut], districts/2, !acrossX)
		divide(aps[cut:], districts-districts/2, !acrossX)
	}
	divide(all, (len(sites)+apsPerDistrict/2)/apsPerDistrict, true)
}
