package siting

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"velmora.example/roadside.git/internal/base/geo"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/traffic"
)

// spotsApart is the distance between the places that are tried, in radio ranges. Closer ones cost time, and gain next to nothing.
const spotsApart = 0.4

func planeOf(city *scenario.City) geo.Plane { return geo.PlaneAt(city.APs[0].Lon, city.APs[0].Lat) }

func rangeOf(city *scenario.City) float64 { return cmp.Or(city.RangeM, traffic.DefaultRangeM) }

// Sites picks places on the vehicles' paths for access points with the city's usual disk and backhaul.
func (m *Model) Sites(count int) (places []geo.Position, picks []Pick) {
	plane := planeOf(m.city)
	spots := m.spots(plane)
	picks = m.choose(m.passing(spots, plane), count)
	for _, pick := range picks {
		lon, lat := plane.Degrees(spots.Points[pick.Index])
		places = append(places, geo.Position{Lon: lon, Lat: lat})
	}
	return places, picks
}

// eachSecond yields where a view is.
func (v *view) eachSecond(plane geo.Plane) iter.Seq2[float64, geo.Point] {
	return func(yield func(float64, geo.Point) bool) {
		for _, path := range v.vehicle.Paths {
			for at, here := range traffic.PathOf(path, plane).EachSecond(v.start, v.start+float64(len(v.supply))) {
				if !yield(at, here) {
					return
				}
			}
		}
	}
}

func (m *Model) spots(plane geo.Plane) *geo.Index {
	spots := geo.NewIndex(spotsApart * rangeOf(m.city))
	for i := range m.views {
		for _, here := range m.views[i].eachSecond(plane) {
			_, taken := spots.Nearest(here)
			if !taken {
				spots.Add(here)
			}
		}
	}
	return geo.NewIndex(rangeOf(m.city), spots.Points...)
}

// passing gives the option of a site at each spot.
func (m *Model) passing(spots *geo.Index, plane geo.Plane) []option {
	options := slices.Repeat([]option{{mbps: m.city.BackhaulMbps}}, len(spots.Points))
	type stay struct{ enter, leave float64 }
	for i := range m.views {
		stays := map[int32][]stay{}
		for at, here := range m.views[i].eachSecond(plane) {
			for spot := range spots.Within(here) {
				own := stays[spot]
				if len(own) > 0 && at < own[len(own)-1].leave+0.5 {
					own[len(own)-1].leave = at + 1
				} else {
					stays[spot] = append(own, stay{at, at + 1})
				}
			}
		}
		for spot, own := range stays {
			for _, s := range own {
				options[spot].passes = m.appendPass(options[spot].passes, i, s.enter, s.leave)
			}
		}
	}
	return options
}

// With gives the scenario with access points at those places too, after the others. Each is in the district of the
// nearest. It changes nothing that it shares with the original.
func With(city scenario.City, live scenario.Live, places []geo.Position) (scenario.City, scenario.Live) {
	plane, old := planeOf(&city), city.APs
	sites, taken := geo.NewIndex(rangeOf(&city)), map[string]bool{}
	for _, ap := range old {
		sites.Add(plane.Point(ap.Lon, ap.Lat))
		taken[ap.Name] = true
	}
	city.APs = slices.Clone(old)
	number := 0
	for _, place := range places {
		number++
		for taken[fmt.Sprint("new", number)] {
			number++
		}
		distance := func(ap scenario.AP) float64 { return place.Distance(geo.Position{Lon: ap.Lon, Lat: ap.Lat}) }
		nearest := slices.MinFunc(old, func(a, b scenario.AP) int { return cmp.Compare(distance(a), distance(b)) })
		city.APs = append(city.APs, scenario.AP{
			Name: fmt.Sprint("new", number), Lon: place.Lon, Lat: place.Lat, District: nearest.District,
			StorageGB: city.StorageGB, BackhaulMbps: city.BackhaulMbps,
		})
		sites.Add(plane.Point(place.Lon, place.Lat))
	}
	city.History.Vehicles = traffic.Redrive(city.History.Vehicles, plane, sites, int32(len(old)), end(&city.History))
	live.Vehicles = traffic.Redrive(live.Vehicles, plane, sites, int32(len(old)), city.ScoreToS)
	return city, live
}
