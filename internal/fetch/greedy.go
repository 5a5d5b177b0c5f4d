package fetch

// greedyRelay is how far ahead Greedy relays, in seconds.
const greedyRelay = 1200

// planGreedily plans for Greedy. It takes what it meets, and relays and stages in order what its
// route should not meet. The sooner a chunk is due, the more it is worth.
func (v *View) planGreedily(now float64) {
	const mostRelays = 48 // more than a contact and the stops that it stages at can bring
	c := &v.contact
	v.forgetStaged(now)
	v.stalled = max(v.lag, now-v.nominal(v.next))
	for i := range v.outlook.routes {
		v.walk(now, &v.outlook.routes[i], nil)
	}
	v.listTakes(now, v.track.Count, replanEvery)
	until := v.firstAfter(now + greedyRelay)
	for i := v.missing(v.next); i < until && len(c.relays) < mostRelays; i = v.missing(i + 1) {
		if !c.has(i) && !v.Expects(i) && !v.isStaged(i) {
			c.relays = append(c.relays, v.bySoonest(now, i))
		}
	}
	v.stageOnce(now)
}
