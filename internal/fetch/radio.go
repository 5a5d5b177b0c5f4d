package fetch

import (
	"velmora.example/roadside.git/internal/flow"
	"velmora.example/roadside.git/internal/serve"
)

// openTakes are kept open at once, so that the radio never waits for a round trip.
const openTakes = 2

// request keeps the best of the planned takes and relays open.
func (v *View) request(now float64) {
	c := &v.contact
	if v.choosesRungs() {
		v.rescue(now)
	}
	takes, relays := 0, 0
	for _, g := range v.gets {
		switch {
		case g.cellular:
		case g.relay:
			relays++
		default:
			takes++
		}
	}
	for takes < openTakes && now >= c.takeAfter && v.requestBest(now, &c.takes, false) {
		takes++
	}
	for relays < int(openRelays) && now >= c.relayAfter && v.requestBest(now, &c.relays, true) {
		relays++
	}
}

// requestBest asks for the best choice that is still open, and reports whether there was one.
func (v *View) requestBest(now float64, from *choices, relay bool) bool {
	for len(*from) > 0 {
		best := from.pop()
		p := best.part()
		if !v.mayAsk(now, p, relay) || !v.makeRoom(p) {
			continue
		}
		if relay && v.leaveToCellular(now, p.Index) {
			v.rungs[p.Rung].refused.Add(p.Index)
			continue
		}
		v.ask(now, p, relay, serve.Request{Worth: best.worth, Opening: p.Index == v.first})
		return true
	}
	return false
}

// mayAsk reports whether a chunk is still wanted from the access point in range.
func (v *View) mayAsk(now float64, p Part, relay bool) bool {
	i := p.Index
	switch {
	case i < v.next || v.has(p) || v.asked.Has(i) || v.rungs[p.Rung].refused.Has(i):
		return false
	case v.playable.Has(i):
		return v.choosesRungs() && now+v.leastTime(now, p, relay) < v.HandBy(i)
	case v.choosesRungs() && v.due(i) < now+rescueLead:
		return false // It is left to rescue.
	}
	return !relay || i == v.first || !v.reserves(i)
}

func (v *View) ask(now float64, p Part, relay bool, r serve.Request) {
	r.Within, r.Stay = float32(v.within(now, p, relay)), float32(v.contact.leave-now)
	v.order(get{Part: p, relay: relay}, r)
}

// leaveToCellular reports a chunk that is too near its deadline to be worth a busy backhaul.
func (v *View) leaveToCellular(now float64, i int32) bool {
	busy := v.cfg.Policy == Greedy || float64(v.contact.load.BackhaulTaken[flow.Levels/2]) > leaveBusy
	soon := v.nominal(i) < now+leaveWithin && i != v.first
	return v.cfg.Policy.guided() && v.cfg.CellularRate > 0 && v.hardship() == 0 && soon && busy
}

// leastTime is what a chunk takes from the access point in range, if nothing is ahead of it.
func (v *View) leastTime(now float64, p Part, relay bool) float64 {
	least := v.rest(p) / v.linkRate(now)
	rate := float64(v.contact.load.BackhaulRate)
	if relay && rate > 0 {
		least += float64(v.size(p)) / rate
	}
	return least
}

// within gives a request's deadline: the first that can still be met of the fallback's last call, the
// chunk's own and the player's. So an access point that fails its promise leaves time for cellular.
// A player that waits anyway takes the chunk as soon as it can be had.
func (v *View) within(now float64, p Part, relay bool) float64 {
	const roundTrips = 0.06 // seconds, on both links
	i, least := p.Index, v.leastTime(now, p, relay)
	if v.playable.Has(i) {
		return v.HandBy(i) - now
	}
	soonest := least*(1.15+0.5*float64(v.contact.retries)) + roundTrips
	if i == v.first {
		return max(v.nominal(i)-now, soonest)
	}
	for _, deadline := range [...]float64{min(v.nominal(i), v.lastCall(i)), v.nominal(i), v.due(i)} {
		if deadline-now > least {
			return deadline - now
		}
	}
	if v.choosesRungs() {
		return 2 * soonest
	}
	return 2*least + v.track.Seconds
}
