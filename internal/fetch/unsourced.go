package fetch

import "velmora.example/roadside.git/internal/media/chunk"

// unsourced has, for each rung, the chunks that an access point found no source for. While the origin is down, those are
// the ones that no neighbour holds. Smaller rungs have more holders.
type unsourced [MaxRungs]chunk.Set

// bars reports whether one of a block's chunks can't be had in a rung.
func (u *unsourced) bars(b *block, rung, at int) bool {
	needsRelay := (b.lacking[rung]&^b.offered[rung])>>at&1 != 0
	return needsRelay && u[rung].Has(b.first+int32(at))
}

// stepBelow takes a get that was refused as not held. If it was a relay, the next rung down takes its place, at the same bid.
// It does so only without a guide, since an access point may also doubt the origin for a moment.
func (r *radio) stepBelow(g get) {
	if !r.unguided || g.way != relay || g.Rung >= r.Ladder.Lowest() {
		return
	}
	if r.unsourced[g.Rung] == nil {
		r.unsourced[g.Rung] = chunk.NewSet(r.Clock.Count())
	}
	r.unsourced[g.Rung].Add(g.Index)
	below := Part{g.Index, g.Rung + 1}
	r.plan.Rungs[g.Index] = uint8(below.Rung)
	by := relay
	if r.Site.offered && r.Site.Offers(below) {
		by = take
	}
	r.choices(by).Add(below, float64(g.bid))
}
