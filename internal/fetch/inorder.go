package fetch

import (
	"math"
	"math/bits"
)

// How far ahead Player fetches, Lookahead relays and Greedy relays, in seconds.
const (
	playerBuffer   = 60
	lookaheadRelay = 12
	greedyRelay    = 1200
)

// planInOrder plans for Player and Lookahead: the sooner a chunk is due, the more it is worth.
func (v *View) planInOrder(now float64) {
	c := &v.contact
	takeUntil, relayUntil := v.track.Count, v.firstAfter(now+lookaheadRelay)
	if v.cfg.Policy == Player {
		takeUntil = v.firstAfter(now - v.lag + playerBuffer)
		relayUntil = takeUntil
	}
	v.followBuffer(now)
	for i := v.missing(v.next); i < relayUntil; i = v.missing(i + 1) {
		if !c.has(v.plannedPart(i)) {
			c.relays = append(c.relays, v.bySoonest(now, v.plannedPart(i)))
		}
	}
	v.listInOrder(now, takeUntil)
}

// planGreedily plans for Greedy. It takes what it meets, and relays and stages in order what its
// route should not meet.
func (v *View) planGreedily(now float64) {
	const mostRelays = 48 // more than a contact and the stops that it stages at can bring
	c := &v.contact
	v.forgetStaged(now)
	v.stalled = max(v.lag, now-v.nominal(v.next))
	for i := range v.outlook.routes {
		v.walk(now, &v.outlook.routes[i], nil)
	}
	v.followBuffer(now)
	v.listInOrder(now, v.track.Count)
	until := v.firstAfter(now + greedyRelay)
	for i := v.missing(v.next); i < until && len(c.relays) < mostRelays; i = v.missing(i + 1) {
		p := v.plannedPart(i)
		if !c.has(p) && !v.Expects(i) && !v.isStaged(i) {
			c.relays = append(c.relays, v.bySoonest(now, p))
		}
	}
	v.stageOnce(now)
}

func (v *View) bySoonest(now float64, p Part) choice {
	return newChoice(p, 1/(1+max(v.due(p.Index)-now, 0)))
}

// listInOrder lists the offered chunks before the given one, in the planned rung or a better one, and
// as many as the radio could bring before the next plan.
func (v *View) listInOrder(now float64, until int32) {
	c, rung := &v.contact, v.plannedPart(v.next).Rung
	fastest := max(v.cfg.LinkRate, float64(c.load.RadioRate))
	most := int(v.replanEvery()*fastest/float64(v.rungs[rung].track.Bytes)) + 2*openTakes
	for w := v.next / 64; w*64 < until && len(c.takes) < most; w++ {
		listed := v.playable[w]
		for r := rung; r >= 0; r-- {
			for left := c.offeredWord(r, w) &^ listed; left != 0; left &= left - 1 {
				i := w*64 + int32(bits.TrailingZeros64(left))
				if i >= v.next && i < until {
					c.takes = append(c.takes, v.bySoonest(now, Part{i, r}))
				}
			}
			listed |= c.offeredWord(r, w)
		}
	}
}

// followBuffer plans one rung for all that is still to be fetched, by BOLA: the fuller the buffer, the
// higher. The buffer is all the playing time in hand, which did better than only that before the first hole.
func (v *View) followBuffer(now float64) {
	if !v.followsBuffer() {
		return
	}
	buffer := max(v.due(v.next)-now, 0) + float64(v.playable.Len())*v.track.Seconds
	// Near a view's start and a title's end, no tablet can hold much, so the marks are lower there.
	edge := min(v.track.Start(v.next)-v.track.Start(v.first), v.track.Start(v.track.Count-1)-v.track.Start(v.next))
	buffer /= min(max(edge*bolaEdge/bolaFull, bolaLeast), 1)
	span := -math.Log(v.rungs[v.lowest()].size)
	gamma := span / (bolaFull/bolaLow - 1)
	best, most := 0, math.Inf(-1)
	for r, rung := range v.rungs {
		utility := 1 + span*rung.picture
		score := (bolaLow/gamma*(utility+gamma) - buffer) / rung.size
		if score > most {
			best, most = r, score
		}
	}
	for b := v.next / block; int(b) < len(v.planned); b++ {
		v.planned[b] = uint8(best)
	}
}
