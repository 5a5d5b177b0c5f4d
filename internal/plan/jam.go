package plan

import "velmora.example/roadside.git/internal/model/placement"

// Any main corridor may jam, and then views there play only what its disks have of the lowest rung. That is cheap to provide,
// since those radios have no time for more full copies anyway. journal/jam-placement.md says how these were fitted.
const (
	// A site is on a main corridor if jamGrowth times its crowd would need more than its backhaul for the lowest rung.
	// More takes room from full copies on roads that are only busy.
	jamGrowth = 1.5
	// A miss of the lowest rung weighs up to jamFloor more on a journey whose last jamStops sites are such.
	jamFloor, jamStops = 3.0, 8
	// A copy there covers as little as jamServed of a journey, since a vehicle that crawls meets fewer sites in time.
	jamServed = 0.5
)

// jamShortfall gives the share of the lowest rung that a site's backhaul could not bring in a jam.
func (s supply) jamShortfall() float64 {
	const lowestInFull = 1 << (placement.Rungs - 1)
	if s.relay == 0 { // Its backhaul is not known.
		return 0
	}
	return max(1-lowestInFull*s.relay/jamGrowth, 0)
}

// jamWeight gives what a jam adds to the cost of a miss of the lowest rung on a journey.
func (l links) jamWeight(stops []int32) (weight float64) {
	stops = stops[max(len(stops)-jamStops, 0):]
	for _, ap := range stops {
		weight += jamFloor * l.supplies[ap].jamShortfall() / float64(len(stops))
	}
	return weight
}

// allowForJams has the lowest rung's copies stand closer together along main corridors.
func (l links) allowForJams() {
	for ap, s := range l.supplies {
		l.served[placement.Rungs-1][ap] *= float32(1 - (1-jamServed)*s.jamShortfall())
	}
}
