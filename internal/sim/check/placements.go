package check

import (
	"maps"
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/internal/model/placement"
)

// countedShares bounds the work of counting copies: a large city is judged on a sample of tracks.
const countedShares = 2_000_000

type activation struct {
	digest    history.Hash
	placement *placement.Placement // nil until its proposal is found
	// succeeded says that a later placement of its era has replaced it.
	succeeded bool
}

func (c *Checker) propose(e *history.Event) {
	if _, begun := c.proposedAt[e.Digest]; !begun {
		c.proposedAt[e.Digest] = e.At
	}
	c.proposed[e.Digest] = e.Placement
	if e.Concludes != 0 {
		c.concludes[e.Digest] = e.Concludes
	}
	if e.NewPlan {
		c.replanned[e.Placement.Base] = true
	}
}

// onceActive judges an event that takes its number for active. The activation may be recorded later, but counts from here.
func (c *Checker) onceActive(e *history.Event, judge func()) {
	known := c.active[e.Number] != nil
	if _, used := c.usedAt[e.Number]; !known && !used {
		c.usedAt[e.Number] = e.At
	}
	c.once(e, known, judge)
}

func (c *Checker) activated(e *history.Event) {
	c.requiresNoneThatIsDown(e)
	if a := c.active[e.Number]; a != nil {
		c.expect(OnePlacement, a.digest == e.Digest, e, "two placements were activated as %s", e.Number)
		return
	}
	a := &activation{digest: e.Digest, placement: c.proposed[e.Digest]}
	c.active[e.Number] = a
	c.afterSlack(e, func() {
		if a.placement == nil {
			a.placement = c.proposed[e.Digest]
		}
		p := a.placement
		if !c.expect(OnePlacement, p != nil && p.Number == e.Number, e, "placement %s was activated and never prepared", e.Number) {
			return
		}
		c.report.Activations = append(c.report.Activations, Activation{e.At, p})
		c.succession(e, p)
		c.complete(e, p)
		c.noteProvenDisks(p)
		c.keepsLastCopies(e, p)
		c.repairEnds(e, p)
		maps.DeleteFunc(c.proposed, func(_ history.Hash, old *placement.Placement) bool { return old.Number.Less(p.Base) })
	})
}

func (c *Checker) requiresNoneThatIsDown(e *history.Event) {
	if p := c.proposed[e.Digest]; p != nil && len(e.Down) > 0 {
		required := slices.DeleteFunc(slices.Clone(e.Down), func(ap int32) bool { return !p.Requires(ap) })
		c.expect(OnePlacement, len(required) == 0, e, "placement %s was activated while access points %v were known to be down", e.Number, required)
	}
}

// TakeActivations gives the activations since the last call, which Report then lacks, and lets go of the placements
// and shares that have been replaced. A whole city's night of those would fill the memory. Call it only for a
// history that tells of no single chunks, since those are judged against them.
func (c *Checker) TakeActivations() []Activation {
	taken := c.report.Activations
	if len(taken) == 0 {
		return nil
	}
	c.report.Activations = nil
	for _, a := range c.active {
		if a.succeeded {
			a.placement = nil
		}
	}
	for _, ap := range c.aps {
		for _, v := range ap.verified {
			v.share, v.earlier = nil, nil
		}
	}
	return taken
}

// succession checks that the activations form one line, except where a restore starts a new era.
func (c *Checker) succession(e *history.Event, p *placement.Placement) {
	if base := c.active[p.Base]; base != nil && p.Base.Era == p.Number.Era {
		c.expect(OnePlacement, !base.succeeded && p.Base.Less(p.Number), e, "placement %s was prepared beside %s, which was no longer active", p.Number, p.Base)
		base.succeeded = true
	}
}

// complete checks that every required share was verified before the activation or its first effect, and then kept.
func (c *Checker) complete(e *history.Event, p *placement.Placement) {
	at, used := c.usedAt[e.Number]
	if !used {
		at = e.At
	}
	unready, example := 0, 0
	for ap := range p.Shares {
		if !p.Unconfirmed[ap] && !c.answeredFor(int32(ap), e.Digest, p, at) {
			unready, example = unready+1, ap
		}
	}
	c.expect(OnePlacement, unready == 0, e,
		"placement %s was activated while %d access points, such as %d, had not verified their shares", p.Number, unready, example)
}

// answeredFor is wasReady for any placement. For a conclusion the access point must have been ready for the pending
// placement of that number, and any further copy must be one of the share that it served.
func (c *Checker) answeredFor(index int32, digest history.Hash, p *placement.Placement, active float64) bool {
	ap, share := entry(c.aps, index), p.Shares[index]
	from, isConclusion := c.concludes[digest]
	if !isConclusion {
		return c.wasReady(ap, share, c.proposedAt[digest], active)
	}
	pending, base := c.proposed[from], c.active[p.Base]
	if pending == nil || pending.Number != p.Number || !c.wasReady(ap, pending.Share(index), c.proposedAt[from], active) {
		return false
	}
	for id := range share.Minus(pending.Share(index)) {
		wasServed := base != nil && base.placement != nil && base.placement.Share(index).Has(id)
		if !wasServed || ap.itemised && !ap.heldSince(id.Track, c.proposedAt[from]-c.slack).Has(id.Index) {
			return false
		}
	}
	return true
}

// wasReady reports whether an access point had verified its share of a placement by the time that this became active.
func (c *Checker) wasReady(ap *accessPoint, share *placement.Share, proposed, active float64) bool {
	v := ap.verified[history.Short(share.Digest())]
	for v != nil && v.first > active+c.slack {
		v = v.earlier
	}
	if v == nil || v.isCollected && v.collected < active-c.slack {
		return false
	}
	// Its word from before the proposal stands only if the copies outlasted whatever befell the disk since.
	outdated := ap.itemised && v.last < proposed-c.slack && ap.removedAt > v.last
	return !outdated || ap.holdsSince(share, proposed-c.slack)
}

func (c *Checker) repaired(e *history.Event) {
	c.once(e, c.proposed[e.Digest] != nil, func() {
		if p := c.proposed[e.Digest]; p != nil {
			c.countCopies(e, p)
			return
		}
		_, replaced := c.proposedAt[e.Digest] // A leader that was paused may speak of one that is long gone.
		c.expect(NothingLost, replaced, e, "a placement that was never prepared was called repaired")
	})
}

// countCopies compares each chunk's required copies with their targets.
func (c *Checker) countCopies(e *history.Event, p *placement.Placement) {
	excused, able := excusedFrom(p, e.Exempt)
	short := 0
	entries, kept := p.Table.Entries(), 1-mostExtra(p)
	for i := 0; i < len(entries); i += len(entries)*len(p.Shares)/countedShares + 1 {
		planned, required := copies(p.Planned, nil, &entries[i]), copies(p.Shares, p.Unconfirmed, &entries[i])
		onAble := copies(p.Shares, excused, &entries[i])
		for index := range planned {
			lane, _ := p.Table.Locate(chunk.ID{Track: entries[i].Track, Index: int32(index)})
			// The planner's figure can only raise the checker's own.
			target := planned[index]
			if !isEarly(p.Table, lane) {
				target = max(int(kept*float64(target)), p.Target(lane, target))
			}
			short += max(min(target-required[index], able-onAble[index]), 0)
		}
	}
	c.expect(NothingLost, short == 0, e, "placement %s was called repaired while at least %d copies were missing", p.Number, short)
}

// excusedFrom marks the access points that are unconfirmed or exempt, and counts the rest. The leader's
// word that some are exempt is taken only for a minority of those with copies.
func excusedFrom(p *placement.Placement, exempt []int32) (excused []bool, able int) {
	excused = slices.Clone(p.Unconfirmed)
	holders := 0
	for ap, share := range p.Shares {
		switch {
		case p.Unconfirmed[ap]:
		case !slices.Contains(exempt, int32(ap)):
			able++
		case share.IsEmpty():
			excused[ap] = true
		default:
			excused[ap] = true
			holders++
		}
	}
	if holders > 0 && holders >= able {
		return excusedFrom(p, nil)
	}
	return excused, able
}

// mostExtra gives the largest share of the late copies that can be beyond their targets: plans fill
// at most 98% of the disks, and the targets are those of a plan for 91%.
func mostExtra(p *placement.Placement) float64 {
	var all, late int64
	sizes := placement.NewDiff(p.Table, p.Table, nil)
	for _, share := range p.Planned {
		sizes.ByLane(nil, share, func(lane int32, bytes int64) {
			if all += bytes; !isEarly(p.Table, lane) {
				late += bytes
			}
		})
	}
	const rounding = 0.001
	return 7.0/98*float64(all)/float64(max(late, 1)) + rounding
}

func isEarly(t *placement.Table, lane int32) bool {
	for layer, bands := range t.Layers() {
		for i, band := range bands {
			if lane < t.FirstLane(layer, i+1) {
				return band.From < placement.EarlyS
			}
		}
	}
	return false
}

func copies(shares []*placement.Share, skip []bool, e *placement.Entry) []int {
	counts, held := make([]int, e.Count()), chunk.NewSet(e.Count())
	for ap, share := range shares {
		if skip == nil || !skip[ap] {
			share.Held(e.Track, held)
			for index := range held.All() {
				counts[index]++
			}
		}
	}
	return counts
}
