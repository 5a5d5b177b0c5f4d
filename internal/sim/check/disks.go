package check

import (
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/internal/model/placement"
)

// goneSeconds is how long a removed copy is remembered: longer than any answer is on its way.
const goneSeconds = 600

type accessPoint struct {
	// itemised says that the history has its single copies, and not only its readiness.
	itemised bool
	have     map[chunk.TrackID]chunk.Set
	gone     map[chunk.TrackID][]removal
	serving  placement.Number
	// removedAt is when it last lost or deleted a copy, or started.
	removedAt float64
	bootedAt  float64
	// bootedEmpty says that it then had no copy, and that no placement has been activated on its word since.
	bootedEmpty bool
	// verified has the latest verification of each share that it said it held.
	verified map[history.Hash]*verification
	damaged  int
}

type removal struct {
	at     float64
	chunks chunk.Set
}

type verification struct {
	share *placement.Share // nil if no known placement has it
	// collected is when the access point deleted a part of it, if it has.
	collected   float64
	isCollected bool
	// first and last are when it said so, with nothing collected between. earlier is the one before that.
	first, last float64
	earlier     *verification
}

// holdsSince reports whether the access point held each copy of a share at some time since the given one.
func (ap *accessPoint) holdsSince(share *placement.Share, since float64) bool {
	held := map[chunk.TrackID]chunk.Set{}
	for id := range share.Chunks() {
		if _, known := held[id.Track]; !known {
			held[id.Track] = ap.heldSince(id.Track, since)
		}
		if !held[id.Track].Has(id.Index) {
			return false
		}
	}
	return true
}

func union(a, b chunk.Set) chunk.Set {
	a = append(a, make(chunk.Set, max(len(b)-len(a), 0))...)
	for i, word := range b {
		a[i] |= word
	}
	return a
}

// heldSince gives the chunks of a track that the access point held at any time since the given one.
func (ap *accessPoint) heldSince(track chunk.TrackID, since float64) chunk.Set {
	held := slices.Clone(ap.have[track])
	for _, r := range ap.gone[track] {
		if r.at >= since {
			held = union(held, r.chunks)
		}
	}
	return held
}

func (ap *accessPoint) remove(at float64, track chunk.TrackID, chunks chunk.Set) {
	if ap.gone == nil {
		ap.gone = map[chunk.TrackID][]removal{}
	}
	ap.removedAt = at
	recent := slices.DeleteFunc(ap.gone[track], func(r removal) bool { return r.at < at-goneSeconds })
	ap.gone[track] = append(recent, removal{at, slices.Clone(chunks)})
	for index := range chunks.All() {
		ap.have[track].Remove(index)
	}
}

func (c *Checker) booted(e *history.Event) {
	ap := entry(c.aps, e.AP)
	for track, chunks := range ap.have {
		ap.remove(e.At, track, chunks)
	}
	// Its disk may have been wiped or rolled back, so it may serve any number now.
	ap.itemised, ap.serving, ap.bootedAt = true, placement.Number{}, e.At
	ap.bootedEmpty = true
}

func (c *Checker) stored(e *history.Event) {
	ap := entry(c.aps, e.AP)
	if ap.have == nil {
		ap.have = map[chunk.TrackID]chunk.Set{}
	}
	ap.have[e.Track] = union(ap.have[e.Track], e.Chunks)
	if e.At > ap.bootedAt+c.slack {
		c.lastCopies.noteFill(e)
	} else {
		ap.bootedEmpty = false
	}
}

// noteProvenDisks takes an activated placement. A disk that has verified its share of that is new no longer.
func (c *Checker) noteProvenDisks(p *placement.Placement) {
	for index, ap := range c.aps {
		v := ap.verified[history.Short(p.Share(index).Digest())]
		if p.Requires(index) && v != nil && v.last > ap.bootedAt {
			ap.bootedEmpty = false
		}
	}
}

func (c *Checker) lost(e *history.Event) { entry(c.aps, e.AP).remove(e.At, e.Track, e.Chunks) }

func (c *Checker) collected(e *history.Event) {
	ap := entry(c.aps, e.AP)
	ap.remove(e.At, e.Track, e.Chunks)
	if a := c.active[ap.serving]; a != nil && a.placement != nil {
		// A new disk is given an outdated share without the tracks that have left since.
		isNewDisk := ap.bootedEmpty && !a.placement.Requires(e.AP) && e.At < ap.bootedAt+goneSeconds
		isWithdrawn := a.placement.Table.Entry(e.Track) == nil
		c.expect(OnePlacement, isNewDisk && isWithdrawn || !overlaps(a.placement.Share(e.AP), e), e,
			"access point %d deleted copies of track %d that %s, which it serves, puts there", e.AP, e.Track, ap.serving)
	}
	for _, v := range ap.verified {
		if !v.isCollected && v.share != nil && overlaps(v.share, e) {
			v.collected, v.isCollected = e.At, true
		}
	}
}

func overlaps(share *placement.Share, e *history.Event) bool {
	held := make(chunk.Set, len(e.Chunks))
	share.Held(e.Track, held)
	for i := range held {
		if held[i]&e.Chunks[i] != 0 {
			return true
		}
	}
	return false
}

func (c *Checker) verified(e *history.Event) {
	ap := entry(c.aps, e.AP)
	if ap.verified == nil {
		ap.verified = map[history.Hash]*verification{}
	}
	v := ap.verified[e.Digest]
	if v == nil || v.isCollected {
		v = &verification{first: e.At, earlier: v}
	}
	v.last, v.share = e.At, nil
	ap.verified[e.Digest] = v
	for _, p := range c.proposed {
		if share := p.Share(e.AP); history.Short(share.Digest()) == e.Digest {
			v.share = share
		}
	}
	if !ap.itemised || v.share == nil {
		return
	}
	missing := 0
	for id := range v.share.Chunks() {
		if !ap.have[id.Track].Has(id.Index) {
			missing++
		}
	}
	c.expect(OnePlacement, missing == 0, e, "access point %d reported a share as verified while it lacked %d copies", e.AP, missing)
}

func (c *Checker) switched(e *history.Event) {
	ap := entry(c.aps, e.AP)
	c.expect(OnePlacement, !e.Number.Less(ap.serving), e, "access point %d went back from placement %s to %s", e.AP, ap.serving, e.Number)
	ap.serving = e.Number
	c.onceActive(e, func() {
		c.expect(OnePlacement, c.active[e.Number] != nil, e, "access point %d switched to %s, which was not active", e.AP, e.Number)
	})
}

func (c *Checker) damaged(e *history.Event) { entry(c.aps, e.AP).damaged += e.Count }

func (c *Checker) audited(e *history.Event) {
	c.afterSlack(e, func() {
		damaged := entry(c.aps, e.AP).damaged
		c.expect(HonestOffers, e.Count <= damaged, e,
			"access point %d lists %d copies that are not whole on its disk, and only %d were damaged on purpose", e.AP, e.Count, damaged)
	})
}
