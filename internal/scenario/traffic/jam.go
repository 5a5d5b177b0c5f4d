package traffic

import (
	"math/rand/v2"
	"slices"
)

const (
	crawlKmh     = 14
	jamBuildingS = 300 // the crowd enters the corridor over this time
)

// A corridor is a long way across the city that jams from a given time.
type corridor struct {
	model  *Model
	at     float64
	roads  []bool
	end    int   // the place that the crowd heads for
	starts []int // the places whose way there takes much of the corridor
}

// newCorridor chooses the same corridor on every day: from the place furthest from the first to the one furthest from that.
func (m *Model) newCorridor(at float64) *corridor {
	start := m.furthestFrom(0)
	c := &corridor{model: m, at: at, roads: make([]bool, len(m.graph.roads)), end: m.furthestFrom(start)}
	whole := c.wayFrom(start)
	for _, road := range whole {
		c.roads[road] = true
	}
	for place := range m.places {
		shared := slices.DeleteFunc(c.wayFrom(place), func(road int32) bool { return !c.roads[road] })
		if 3*len(shared) >= len(whole) {
			c.starts = append(c.starts, place)
		}
	}
	return c
}

func (m *Model) furthestFrom(from int) int {
	furthest := (from + 1) % len(m.places)
	for place := range m.places {
		if m.distance(from, place) > m.distance(from, furthest) {
			furthest = place
		}
	}
	return furthest
}

func (c *corridor) wayFrom(place int) []int32 {
	way := itinerary{model: c.model, place: place}
	way.driveTo(c.end)
	return way.roads
}

// slows reports whether traffic crawls on a road at a time. A nil corridor slows nothing.
func (c *corridor) slows(road int32, at float64) bool { return c != nil && at >= c.at && c.roads[road] }

// approach gives the itinerary of one of the crowd up to the corridor's end, and when it must set
// out in order to enter while the jam builds.
func (c *corridor) approach(d *demand, r *rand.Rand, pace float64) (route *itinerary, start float64) {
	enter := c.at + jamBuildingS*r.Float64()
	route = &itinerary{model: c.model, place: d.start.Draw(r)}
	route.wander(d, r, enter)
	route.driveTo(c.starts[r.IntN(len(c.starts))])
	before := len(route.roads)
	route.driveTo(c.end)
	before += slices.IndexFunc(route.roads[before:], func(road int32) bool { return c.roads[road] })
	start = enter
	for _, road := range route.roads[:before] {
		start -= c.model.graph.seconds(road)/pace + meanWaitS*waitsPerKm*c.model.graph.roads[road].LengthM/1000
	}
	return route, start
}
