package fetch

import "math/bits"

// How far ahead Player fetches, and Lookahead relays, in seconds.
const (
	playerBuffer   = 60
	lookaheadRelay = 12
)

// planInOrder plans for Player and Lookahead: the sooner a chunk is due, the more it is worth.
func (v *View) planInOrder(now float64) {
	c := &v.contact
	takeUntil, relayUntil := v.track.Count, v.firstAfter(now+lookaheadRelay)
	if v.cfg.Policy == Player {
		takeUntil = v.firstAfter(now - v.lag + playerBuffer)
		relayUntil = takeUntil
	}
	for i := v.missing(v.next); i < relayUntil; i = v.missing(i + 1) {
		if !c.has(i) {
			c.relays = append(c.relays, v.bySoonest(now, i))
		}
	}
	v.listTakes(now, takeUntil, v.track.Seconds)
}

func (v *View) bySoonest(now float64, i int32) choice {
	return choice{i, float32(1 / (1 + max(v.due(i)-now, 0)))}
}

// listTakes lists the offered chunks before the given one, in order, and as many as the radio could bring in the given seconds.
func (v *View) listTakes(now float64, until int32, seconds float64) {
	c := &v.contact
	fastest := max(v.cfg.LinkRate, float64(c.offer.Load.RadioRate))
	most := int(seconds*fastest/float64(v.track.Bytes)) + 2*openTakes
	for w := v.next / 64; w*64 < until && len(c.takes) < most; w++ {
		for left := (c.offer.Placed.Word(w) | c.offer.Spare.Word(w)) &^ v.have[w]; left != 0; left &= left - 1 {
			i := w*64 + int32(bits.TrailingZeros64(left))
			if i >= v.next && i < until && len(c.takes) < most {
				c.takes = append(c.takes, v.bySoonest(now, i))
			}
		}
	}
}
