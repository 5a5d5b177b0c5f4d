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
	choose := func(i int32) choice { return choice{i, float32(1 / (1 + max(v.due(i)-now, 0)))} }
	for i := v.missing(v.next); i < relayUntil; i = v.missing(i + 1) {
		if !c.has(i) {
			c.relays = append(c.relays, choose(i))
		}
	}
	most := int(v.track.Seconds*v.cfg.LinkRate/float64(v.track.Bytes)) + 2*openTakes
	for w := v.next / 64; w*64 < takeUntil && len(c.takes) < most; w++ {
		for left := (c.offer.Placed.Word(w) | c.offer.Spare.Word(w)) &^ v.have[w]; left != 0; left &= left - 1 {
			if i := w*64 + int32(bits.TrailingZeros64(left)); i >= v.next && i < takeUntil && len(c.takes) < most {
				c.takes = append(c.takes, choose(i))
			}
		}
	}
}
