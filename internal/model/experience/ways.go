package experience

import (
	"cmp"
	"slices"
)

const (
	// mostWays is twice the roads out of a crossing, since a vehicle may skip the next access point.
	mostWays = 8
	// leastTrips makes a way more than one tablet's restart across town.
	leastTrips = 3
)

// ways counts the trips from each access point straight to another.
type ways [][]way

type way struct {
	to    int32
	trips int64
}

func (w *ways) add(from, to int32) {
	*w = append(*w, make(ways, max(int(from)+1-len(*w), 0))...)
	out := (*w)[from]
	at := slices.IndexFunc(out, func(w way) bool { return w.to == to })
	switch {
	case at >= 0:
		out[at].trips++
	case len(out) < mostWays:
		(*w)[from] = append(out, way{to, 1})
	default:
		rarest := slices.MinFunc(out, func(a, b way) int { return cmp.Compare(a.trips, b.trips) })
		out[slices.Index(out, rarest)] = way{to, 1}
	}
}

func (w ways) from(ap int32) []way {
	if ap < 0 || int(ap) >= len(w) {
		return nil
	}
	return w[ap]
}

// usual gives the access point that most vehicles join after one, or NoAP.
func (w ways) usual(from int32) int32 {
	best := way{NoAP, leastTrips - 1}
	for _, next := range w.from(from) {
		if next.trips > best.trips {
			best = next
		}
	}
	return best.to
}

// between gives the access point that most vehicles join on their way from one to another, or NoAP. Where
// another road goes straight there, that one is often blamed wrongly, and its record allows for it.
func (w ways) between(from, to int32) int32 {
	best := way{NoAP, leastTrips - 1}
	for _, first := range w.from(from) {
		for _, second := range w.from(first.to) {
			trips := min(first.trips, second.trips)
			if second.to == to && from != to && trips > best.trips {
				best = way{first.to, trips}
			}
		}
	}
	return best.to
}
