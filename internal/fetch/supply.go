package fetch

import (
	"cmp"

	"velmora.example/roadside.git/internal/flow"
)

// supply is how many chunks a tablet can count on getting for each of flow.Bids: over a backhaul,
// and over the radio. Chunks are those of the largest rung. cellular is what that link could bring.
type supply struct {
	relay, radio [flow.Levels]float32
	cellular     float32
}

func (s *supply) add(more *supply, times float64) {
	s.cellular += more.cellular * float32(times)
	for k := range flow.Levels {
		s.relay[k] += more.relay[k] * float32(times)
		s.radio[k] += more.radio[k] * float32(times)
	}
}

// supplyAt gives what an access point supplies in a second: the part of its links that higher bids
// leave, shared with the other tablets there.
func (v *View) supplyAt(load *flow.Load) (s supply) {
	perByte, sharers := 1/float32(v.track.Bytes), 1+float32(crowdWeight)*load.Crowd
	relay := float32(linkShare) * load.BackhaulRate * perByte / sharers
	radio := float32(linkShare) * cmp.Or(load.RadioRate, float32(v.cfg.RadioRate)) * perByte / sharers
	link := float32(linkShare) * cmp.Or(load.LinkRate, float32(v.cfg.LinkRate)) * perByte
	// Cellular counts as far as it should carry the largest rung even on a poor pass.
	poorPass := float32(v.cellularRateAt(load)) / (1 + float32(poorSpreads)*load.CellularSpread)
	realTime := 1 / float32(v.track.Seconds)
	s.cellular = min(max(poorPass*perByte-realTime, 0), realTime)
	for k := range flow.Levels {
		s.relay[k] = relay * (1 - load.BackhaulTaken[k])
		s.radio[k] = min(link, radio*(1-load.RadioTaken[k]))
	}
	return s
}

// walk times a route. It notes the copies that are met in time, and adds each hop's supply to the
// first block of chunks that is due after it.
func (v *View) walk(now float64, r *route, blocks []balance) (perSecond supply) {
	clear(r.once)
	clear(r.twice)
	if r.end = now; len(r.hops) == 0 {
		here := v.supplyAt(&v.contact.load)
		perSecond.add(&here, 0.5)
		return perSecond
	}
	var total supply
	weight, pace := 1/float64(len(v.outlook.routes)), v.trip.lately
	r.end = max(v.trip.entered+float64(r.hops[0].turn.Hop)*pace, now+v.cfg.Join)
	for n, h := range r.hops[1:] {
		pace += (v.trip.pace - pace) / 8
		state, load := h.load.State(), h.load.Load()
		if state == flow.Unreported {
			load = v.contact.load
		}
		if first := v.firstAfter(r.end + reachMargin + reachDoubt*(r.end-now)); state != flow.Dark && first < v.track.Count {
			v.outlook.meet(r, n+1, first)
			here, stay := v.supplyAt(&load), max(float64(h.turn.Stay)*pace-v.cfg.Join, 0)
			total.add(&here, stay)
			if b := int(first/block - v.next/block); b < len(blocks) {
				blocks[b].supply.add(&here, stay*weight)
				blocks[b].hops += weight
				blocks[b].strain += weight * v.strainAt(&load)
			}
		}
		r.end += float64(h.turn.Hop) * pace
	}
	perSecond.add(&total, 1/max(r.end-now, 1))
	return perSecond
}
