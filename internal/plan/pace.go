package plan

import (
	"math"
	"slices"
)

// UsualSeconds gives how long the most burdened access point needs for its incoming bytes, had none
// less idle backhaul than the median.
func (f Fleet) UsualSeconds(incoming []int64) (seconds float64) {
	least := max(median(f.Idle), 1)
	for ap, bytes := range incoming {
		seconds = max(seconds, float64(bytes)/float64(max(f.Idle[ap], least)))
	}
	return seconds
}

// refilling reports whether an access point lacks most of what it is planned to hold, as after a wipe.
func (s *start) refilling(ap int) bool { return 2*s.used[ap] < held(s.lanes, s.now.Planned[ap]) }

// paced gives the most that each access point is to fetch in a link of these batches. The slow get
// what they can fetch while the others fetch theirs, and so do those that are refilling, but no less
// than the link itself brings them. The rest have no limit.
func (s *start) paced(taken []batch) []int64 {
	limits := slices.Repeat([]int64{math.MaxInt64}, len(s.used))
	if s.fleet.Idle == nil {
		return limits
	}
	brings := make([]int64, len(limits))
	var idle float64
	usual := float64(median(s.fleet.Idle))
	for ap := range limits {
		for _, b := range taken {
			brings[ap] += b.brings[ap]
		}
		if !s.fleet.down(ap) {
			idle += usual
		}
	}
	seconds := float64(sum(brings)) / max(idle, 1)
	for ap := range limits {
		inTime := int64(seconds * float64(s.fleet.Idle[ap]))
		if listed(s.fleet.Slow, ap) {
			limits[ap] = inTime
		} else if s.refilling(ap) {
			limits[ap] = max(inTime, brings[ap])
		}
	}
	return limits
}
