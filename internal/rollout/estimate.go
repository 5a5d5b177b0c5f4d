package rollout

import "velmora.example/roadside.git/internal/plan"

// fillSeconds estimates how long a plan's first link takes to fill, and its whole chain. The later
// links are timed by their own bytes, since the first may fetch little or nothing and only make room.
func fillSeconds(aps []plan.AP, idle []int64, result *plan.Result) (first, all float64) {
	var later float64
	for ap, site := range aps {
		rate := float64(idle[ap])
		if rate == 0 { // It has not reported, or can't fill just now.
			rate = site.Backhaul
		}
		if rate == 0 || ap >= len(result.Incoming) {
			continue
		}
		first = max(first, float64(result.Incoming[ap])/rate)
		if ap < len(result.Remaining) {
			later = max(later, float64(result.Remaining[ap]-result.Incoming[ap])/rate)
		}
	}
	return first, first + later
}
