package rollout

import (
	"slices"

	"velmora.example/roadside.git/internal/plan"
)

const (
	// quietShare of all backhaul must be idle before any access point is pressed.
	quietShare = 0.8
	// lag is how many times as long as the fleet an access point must need to be pressed.
	lag = 1.15
	// busyShare of its backhaul must go to viewers too, or pressing would gain nothing.
	busyShare = 0.1
)

// press gives the rates at which access points fill a step, and lists those that must go before staging for that.
// The busiest sites head the rankings, and with only what viewers leave them they would never get a release.
// Until they report what they lack, all are taken to lack as much.
func press(aps []plan.AP, idle []int64, slow []int32, lacking map[int]int64) (rates []int64, pressed []int32) {
	remaining := make([]int64, len(aps))
	var all, sites int64
	for ap := range aps {
		if idle[ap] > 0 && !listed(slow, int32(ap)) {
			remaining[ap] = max(min(lacking[ap], aps[ap].Disk), 1)
			all, sites = all+idle[ap], sites+1
		}
	}
	rates, pressed = slices.Clone(idle[:len(aps)]), laggards(aps, idle, remaining)
	for _, ap := range pressed {
		rates[ap] = max(idle[ap], int64(min(float64(all/sites)/lag, (1-busyShare)*aps[ap].Backhaul)))
	}
	return rates, pressed
}

// laggards lists the busy access points that would keep a chain waiting, given their idle rates and
// the bytes that they have yet to fill. Their fill goes before staging and early relay, which tablets
// then ask of quieter ones. There are none while backhaul is scarce, as viewers would lose by it.
func laggards(aps []plan.AP, idle, remaining []int64) (pressed []int32) {
	var bytes, rate, idleRate float64
	for ap, n := range remaining {
		if n > 0 {
			bytes, rate, idleRate = bytes+float64(n), rate+aps[ap].Backhaul, idleRate+float64(idle[ap])
		}
	}
	if idleRate < quietShare*rate {
		return nil
	}
	for ap, n := range remaining {
		if spare := float64(idle[ap]); float64(n)*idleRate > lag*bytes*spare && spare < (1-busyShare)*aps[ap].Backhaul {
			pressed = append(pressed, int32(ap))
		}
	}
	return pressed
}
