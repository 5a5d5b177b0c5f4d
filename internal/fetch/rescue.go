package fetch

import "velmora.example/roadside.git/internal/serve"

// rescue sees to the chunks that are due soon and whole in no rung. Each is asked for in its planned
// rung while there is time, and then in the best that the access point or cellular can still bring.
func (v *View) rescue(now float64) {
	for i := v.missing(v.next); i < v.track.Count; i = v.missing(i + 1) {
		if v.due(i) >= now+rescueLead {
			v.wakeBy(now, v.due(i)-rescueLead)
			return
		}
		if !v.asked.Has(i) && (i == v.first || !v.cellularBrings(now, i)) {
			v.rescueChunk(now, i)
		}
	}
}

func (v *View) rescueChunk(now float64, i int32) {
	c, planned := &v.contact, v.steadyPart(i)
	for p := planned; p.Rung <= v.lowest(); p.Rung++ {
		relay := !c.has(p)
		possible := !v.rungs[p.Rung].refused.Has(i) && now >= c.takeAfter && (!relay || now >= c.relayAfter)
		inTime := now+v.leastTime(now, p, relay) < v.due(i) || p.Rung == v.lowest()
		if possible && inTime && v.makeRoomBeside(p, 0) {
			lastChance := p != planned || p.Rung == v.lowest()
			v.ask(now, p, relay, serve.Request{Worth: float32(v.rescueWorth(p)), Opening: i == v.first || lastChance})
			return
		}
		if v.due(i) > now+stepDownLead {
			v.wakeBy(now, v.due(i)-stepDownLead)
			return
		}
		if i != v.first && v.cellularFits(now, p) {
			return
		}
	}
}

// rescueWorth is the bid for a chunk that would otherwise play a rung lower, between two steps.
func (v *View) rescueWorth(p Part) float64 { return min(rescueBid/v.rungs[p.Rung].size, 1) }
