package fetch

import (
	"velmora.example/roadside.git/internal/flow"
)

// supply is how many chunks a tablet can count on getting: over a backhaul, and over the radio.
type supply struct{ relay, radio float64 }

func (s *supply) add(more supply, times float64) {
	s.relay += more.relay * times
	s.radio += more.radio * times
}

// supplyAt gives a tablet's share of an access point over the given seconds.
func (v *View) supplyAt(load flow.Load, seconds float64) supply {
	sharers, size := 1+crowdWeight*float64(load.Crowd), float64(v.track.Bytes)
	return supply{
		relay: backhaulShare * float64(load.BackhaulRate) / sharers * seconds / size,
		radio: radioShare * min(v.cfg.LinkRate, v.cfg.RadioRate/sharers) * seconds / size,
	}
}

// walk times a route. It notes the copies that are met in time, and adds each hop's supply to the
// first block of chunks that is due after it.
func (v *View) walk(now float64, r *route, f Forecast, blocks []balance) (perSecond supply) {
	clear(r.once)
	clear(r.twice)
	if r.end = now; len(r.hops) == 0 {
		return v.supplyAt(v.contact.offer.Load, 0.5)
	}
	var total supply
	weight, pace := 1/float64(len(v.outlook.routes)), v.trip.lately
	r.end = max(v.trip.entered+float64(r.hops[0].turn.Hop)*pace, now+v.cfg.Join)
	for n, h := range r.hops[1:] {
		pace += (v.trip.pace - pace) / 8
		state, load := f.Bulletin.At(h.ap)
		if state == flow.Unreported {
			load = v.contact.offer.Load
		}
		if first := v.firstAfter(r.end + reachMargin + reachDoubt*(r.end-now)); state != flow.Dark && first < v.track.Count {
			r.meet(r.heldAt(n+1), first)
			here := v.supplyAt(load, max(float64(h.turn.Stay)*pace-v.cfg.Join, 0))
			total.add(here, 1)
			if b := int(first-v.next) / block; b < len(blocks) {
				blocks[b].supply.add(here, weight)
			}
		}
		r.end += float64(h.turn.Hop) * pace
	}
	perSecond.add(total, 1/max(r.end-now, 1))
	return perSecond
}
