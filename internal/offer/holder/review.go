package holder

import (
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/placement"
)

// A Review compares the stored chunks with a setting. For a large share on a small processor, that takes longer than a
// tablet waits for a sign of life.
type Review struct {
	setting *setting
	// have is shared with the holder, which copies it before any change.
	have idSet
	room int64
	// since has what the stored chunks have been through meanwhile. Run does not use it.
	since []change

	hasRun bool
	ledger ledger
	wants  []want // in the order of filling
}

// Run does the review. It is the one call that needs no lock, and must have returned before Done.
func (r *Review) Run() {
	var l ledger
	var wants, early []want
	for tier, p := range r.setting.parts {
		if p.share == nil {
			continue
		}
		have, earlier := r.have, r.setting.walk(tier)
		for c := range p.share.Copies() {
			w := want{id: c.ID, bytes: size(c.Bytes), tier: uint8(tier)}
			if tier == active {
				l.activeBytes += w.bytes
			}
			stored := have.skipTo(c.ID)
			if !stored {
				l.missing[tier] += w.bytes
			}
			if earlier.has(c.ID) {
				continue
			}
			switch {
			case stored:
				if l.used += w.bytes; tier == ahead {
					early = append(early, w)
				}
			case tier == ahead:
				wants = append(wants, w)
			default:
				wants, l.owed = append(wants, w), l.owed+w.bytes
			}
		}
	}
	// Before its first order, a holder can't tell what is surplus.
	if r.setting.seq != (duty.Seq{}) {
		wanted := r.setting.walk(tiers)
		for _, id := range r.have {
			if !wanted.has(id) {
				l.surplus = append(l.surplus, id)
			}
		}
	}
	// Copies that were filled ahead give way to those that are required now.
	sortWants(early, r.setting)
	for _, w := range slices.Backward(early) {
		if l.used+l.owed <= r.room {
			break
		}
		l.surplus, l.used, l.missing[ahead] = append(l.surplus, w.id), l.used-w.bytes, l.missing[ahead]+w.bytes
	}
	sortWants(wants, r.setting)
	r.ledger, r.wants, r.hasRun = l, wants, true
}

// reviewOf gives the review that will be due once a setting is the saved one.
func (h *Holder) reviewOf(s *setting) *Review {
	return &Review{setting: s, have: h.have, room: h.Capacity - h.marginUnder(s)}
}

// marginUnder lets each new placement try the whole disk again.
func (h *Holder) marginUnder(s *setting) int64 {
	if s.record.Number != h.saved.record.Number {
		return 0
	}
	return h.margin
}

// noteChange comes before any change to the stored chunks, of which a review may be under way.
func (h *Holder) noteChange(c change) {
	r := h.reviewing
	if r == nil {
		return
	}
	if len(r.since) == 0 {
		h.have = slices.Clone(h.have)
	}
	r.since = append(r.since, c)
}

// review works out the ledger and the queue afresh, unless the caller has done so.
func (h *Holder) review() {
	r := h.reviewing
	h.reviewing = nil
	if r == nil || !r.hasRun {
		r = h.reviewOf(h.saved)
		r.Run()
	}
	h.ledger, h.withholds = r.ledger, false
	for _, c := range r.since {
		h.ledger.apply(h.saved, c)
	}
	h.reviewIsDue = len(r.since) > 0 || r.room != h.Capacity-h.margin
	h.queue.reset(r.wants, h.saved)
	h.recordVerified()
}

// walks go through several shares together.
type walks []placement.Walk

// walk begins one through the first so many tiers.
func (s *setting) walk(tiers int) (all walks) {
	for _, p := range s.parts[:tiers] {
		if p.share != nil {
			all = append(all, p.share.Walk())
		}
	}
	return all
}

// has reports whether any of the shares has a chunk. It must be asked in rising order.
func (all walks) has(id chunk.ID) bool {
	for i := range all {
		if all[i].Has(id) {
			return true
		}
	}
	return false
}
