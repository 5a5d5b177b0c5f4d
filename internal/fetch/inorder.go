package fetch

// The reach of the two policies that Full is compared with, in seconds before a chunk is due.
const (
	playerBuffer   = 60
	lookaheadRelay = 10
)

// planInOrder plans for Player and Lookahead: the sooner a chunk is due, the more it is worth.
func (v *View) planInOrder(now float64) {
	c := &v.contact
	takeUntil, relayUntil := v.track.Count, v.firstAfter(now+lookaheadRelay)
	if v.cfg.Policy == Player {
		takeUntil = v.firstAfter(now - v.lag + playerBuffer)
		relayUntil = takeUntil
	}
	most := int(v.replanEvery()*v.cfg.LinkRate/float64(v.track.Bytes)) + 2*openTakes
	for i := v.missing(v.next); i < takeUntil && len(c.takes) < most; i = v.missing(i + 1) {
		one := choice{i, float32(1 / (1 + max(v.due(i)-now, 0)))}
		switch {
		case c.has(i):
			c.takes = append(c.takes, one)
		case i < relayUntil:
			c.relays = append(c.relays, one)
		}
	}
}
