package check

import (
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/internal/model/placement"
)

// followedTracks bounds the work of following last copies: a larger catalogue is judged on a sample.
const followedTracks = 1000

// lastCopies is what the checker remembers from one switch to the next.
type lastCopies struct {
	active copyFinder
	// dropped has the chunks whose last copies went in the steps of the release that is under way.
	dropped map[chunk.ID]drop
	// refilled has the active copies that were lost, and have been filled again. The leader may know only of the loss.
	refilled map[copyAt]bool
}

type copyAt struct {
	ap int32
	id chunk.ID
}

func newLastCopies() lastCopies {
	return lastCopies{dropped: map[chunk.ID]drop{}, refilled: map[copyAt]bool{}}
}

func (l *lastCopies) noteFill(e *history.Event) {
	for index := range e.Chunks.All() {
		id := chunk.ID{Track: e.Track, Index: index}
		if l.active.Placement != nil && l.active.Share(e.AP).Has(id) {
			l.refilled[copyAt{e.AP, id}] = true
		}
	}
}

// drop is the step in which a chunk's last copy went, and the level that the chunk was then to end at.
type drop struct {
	step  placement.Number
	level placement.Level
}

// copyFinder looks a placement's chunks up.
type copyFinder struct {
	*placement.Placement
	index *placement.Index
	// planned has every chunk that is planned at any access point.
	planned *placement.Share
}

func (f *copyFinder) requiresAny(id chunk.ID) bool {
	has := func(ap int32) bool { return f.Shares[ap].Has(id) }
	lane, level := f.Table.Locate(id)
	// The first test is only a quick way to the usual answer.
	return level > 0 && (slices.ContainsFunc(f.index.Holding(lane, level), has) || len(f.index.Holders(id, nil)) > 0)
}

// keepsLastCopies checks that a switch takes the last live copy of no chunk that is to stay placed: one that the
// new placement's own plan has a copy of, or that a later step of the same release brings back.
func (c *Checker) keepsLastCopies(e *history.Event, p *placement.Placement) {
	last := &c.lastCopies
	before := last.active
	after := copyFinder{p, p.IndexAfter(before.index), p.PlannedAnywhere()}
	last.active = after
	defer clear(last.refilled)
	if before.Placement == nil {
		return
	}
	if c.replanned[p.Base] || !before.Table.Rises() || !sameTracks(before.Table, p.Table) {
		clear(last.dropped)
	}
	c.bringsNothingBack(e, &after)
	end := p.Table
	if end.Rises() {
		end = end.Risen()
	}
	lost, example, lean := 0, chunk.ID{}, p.Lean()
	for _, id := range c.losingLastCopies(e, &before, &after) {
		switch {
		case lean && before.index.Target(id) == 0: // Extra copies make way for a repair.
		case after.planned.Has(id):
			lost, example = lost+1, id
		case before.planned.Has(id):
			_, level := end.Locate(id)
			last.dropped[id] = drop{p.Number, level}
		}
	}
	c.expect(OnePlacement, lost == 0, e,
		"placement %s took the last copies of %d chunks that its plan places, such as chunk %d of track %d", p.Number, lost, example.Index, example.Track)
}

// losingLastCopies lists the chunks of which a placement requires no copy, though an access point that it requires had one.
func (c *Checker) losingLastCopies(e *history.Event, before, after *copyFinder) (ids []chunk.ID) {
	entries := after.Table.Entries()
	for i := 0; i < len(entries); i += len(entries)/followedTracks + 1 {
		for index := range entries[i].Count() {
			id := chunk.ID{Track: entries[i].Track, Index: index}
			isLive := func(ap int32) bool { return after.Requires(ap) && c.stillHeld(ap, id, e) }
			if !after.requiresAny(id) && slices.ContainsFunc(before.index.Holders(id, nil), isLive) {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

// stillHeld reports whether an access point still had a copy of the placement that an activation replaces.
func (c *Checker) stillHeld(index int32, id chunk.ID, activation *history.Event) bool {
	ap := entry(c.aps, index)
	wasLost := c.lastCopies.refilled[copyAt{index, id}]
	return !ap.itemised || !wasLost && ap.heldSince(id.Track, activation.At-c.slack).Has(id.Index)
}

// bringsNothingBack checks a step against those before it. A chunk that has since gained in value may come back.
func (c *Checker) bringsNothingBack(e *history.Event, step *copyFinder) {
	var back []chunk.ID
	dropped := c.lastCopies.dropped
	for id, d := range dropped {
		if _, level := step.Table.Locate(id); level <= d.level && step.planned.Has(id) {
			back = append(back, id)
		}
	}
	if len(back) == 0 {
		return
	}
	first := slices.MinFunc(back, placement.CompareIDs)
	c.expect(OnePlacement, false, e, "placement %s wants %d chunks whose last copies an earlier step took, such as chunk %d of track %d in %s",
		step.Number, len(back), first.Index, first.Track, dropped[first].step)
	for _, id := range back {
		delete(dropped, id)
	}
}

func sameTracks(a, b *placement.Table) bool {
	return !b.InChain() && slices.EqualFunc(a.Entries(), b.Entries(), func(x, y placement.Entry) bool { return x.Track == y.Track })
}
