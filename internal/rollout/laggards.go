package rollout

import "velmora.example/roadside.git/internal/plan"

const (
	// quietShare of all backhaul must be idle before any access point is pressed, or a release's rest goes on.
	quietShare = 0.8
	// lag is how many times as long as the fleet an access point must need to be pressed.
	lag = 1.15
	// busyShare of its backhaul must go to viewers too, or pressing would gain nothing.
	busyShare = 0.1
)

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
