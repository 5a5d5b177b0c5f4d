package blob

import (
	"context"
	"encoding/binary"
	"slices"

	"velmora.example/roadside.git/internal/media/title"
)

// Hold keeps a set of objects, such as a title's, from being swept. It has the slots in which it has read their
// hashes, as spans, so its size follows the number of packs.
type Hold struct {
	inventory *inventory
	spans     []span
	// lacking has the objects that had no sound copy. They are spared wherever they turn up.
	lacking []stem
	// stale is set once a copy in the spans has been lost or replaced.
	stale bool
}

// stem is the start of a hash. Where two share one, an object is spared that need not be.
type stem uint64

func stemOf(hash title.Hash) stem { return stem(binary.BigEndian.Uint64(hash[:])) }

// span is the slots of a pack from first up to end.
type span struct {
	pack       uint64
	first, end uint32
}

// holds is the part of an inventory that knows what is held. Its lock guards them all.
type holds struct {
	all map[*Hold]bool
	// partial has the spans that are less than their pack.
	partial map[uint64][]span
	// changed has the packs that have lost a held copy since markStale.
	changed map[uint64]bool
}

func newHolds() holds {
	return holds{all: map[*Hold]bool{}, partial: map[uint64][]span{}, changed: map[uint64]bool{}}
}

// Hold reads the slots of some objects, and keeps those copies until Release.
func (d *Disk) Hold(ctx context.Context, hashes []title.Hash) (*Hold, error) {
	err := d.Surveyed(ctx)
	if err != nil {
		return nil, err
	}
	hashes = slices.Compact(slices.Clone(hashes)) // A repeat would take a span of its own.
	found, err := d.locate(ctx, hashes, d.inventory.leading)
	if err != nil {
		return nil, err
	}
	v := d.inventory
	v.mu.Lock()
	defer v.mu.Unlock()
	v.markStale() // Earlier changes are not this hold's.
	h := &Hold{inventory: v}
	for i, e := range found {
		last := len(h.spans) - 1
		switch {
		case e.isNameless() || !v.sound(e.Place):
			h.lacking = append(h.lacking, stemOf(hashes[i]))
		case last >= 0 && h.spans[last].pack == e.Pack && h.spans[last].end == e.Slot:
			h.spans[last].end++
		default:
			h.spans = append(h.spans, span{e.Pack, e.Slot, e.Slot + 1})
		}
	}
	v.holds.all[h] = true
	for _, s := range h.spans {
		if s.end-s.first == v.packs[s.pack].slots {
			v.update(s.pack, func(state *packState) { state.wholeHolds++ })
		} else {
			v.holds.partial[s.pack] = append(v.holds.partial[s.pack], s)
		}
		_, isFresh := v.fresh[s.pack]
		if isFresh && v.isAllHeld(s.pack) {
			delete(v.fresh, s.pack)
		}
	}
	return h, nil
}

// Release ends a hold. Call it once.
func (h *Hold) Release() {
	v := h.inventory
	v.mu.Lock()
	defer v.mu.Unlock()
	delete(v.holds.all, h)
	for _, s := range h.spans {
		others := v.holds.partial[s.pack]
		switch at := slices.Index(others, s); {
		case at < 0:
			v.update(s.pack, func(state *packState) { state.wholeHolds-- })
		case len(others) == 1:
			delete(v.holds.partial, s.pack)
		default:
			v.holds.partial[s.pack] = slices.Delete(others, at, at+1)
		}
	}
}

// Stale reports whether one of its copies has been lost or replaced. Nothing is swept until it is released.
func (h *Hold) Stale() bool {
	h.inventory.mu.Lock()
	defer h.inventory.mu.Unlock()
	h.inventory.markStale()
	return h.stale
}

// Whole reports whether it has a copy of every object, and none is known to have been lost.
func (h *Hold) Whole() bool { return len(h.lacking) == 0 && !h.Stale() }

func (v *inventory) hasHoldOn(at location) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.isHeld(at)
}

func (v *inventory) isHeld(at location) bool {
	covers := func(s span) bool { return s.first <= at.Slot && at.Slot < s.end }
	return v.packs[at.Pack].wholeHolds > 0 || slices.ContainsFunc(v.holds.partial[at.Pack], covers)
}

// unhold notes that a copy is no longer sound.
func (v *inventory) unhold(at location) {
	if v.isHeld(at) {
		v.holds.changed[at.Pack] = true
	}
}

// markStale looks through all the holds, and so waits until somebody asks: a lost folder is millions of changes.
func (v *inventory) markStale() {
	if len(v.holds.changed) == 0 {
		return
	}
	for h := range v.holds.all {
		h.stale = h.stale || slices.ContainsFunc(h.spans, func(s span) bool { return v.holds.changed[s.pack] })
	}
	v.holds.changed = map[uint64]bool{}
}

// unwanted picks the copies that no hold has or lacks. One whose slot can't be read may be any that is lacking.
func (v *inventory) unwanted(copies []entry) []entry {
	lacked := make(map[stem]bool, len(copies))
	for _, e := range copies {
		lacked[stemOf(e.Hash)] = false
	}
	anyLacked := false
	for h := range v.holds.all {
		for _, object := range h.lacking {
			anyLacked = true
			if _, among := lacked[object]; among {
				lacked[object] = true
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(copies), func(e entry) bool {
		return v.isHeld(e.Place) || lacked[stemOf(e.Hash)] || e.isNameless() && anyLacked
	})
}
