package holder

import (
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
)

// StagingRoom is the share of a disk that filling ahead leaves free, as a link of a chain does.
const StagingRoom = 0.01

// ledger compares the stored chunks with the saved setting.
type ledger struct {
	// missing has the bytes that each tier lacks, and owed those that the first two lack together.
	missing [tiers]int64
	owed    int64
	// activeBytes is the size of the whole active share.
	activeBytes int64
	// used is the size of the stored chunks that are not surplus.
	used    int64
	surplus []chunk.ID
}

// A change is of chunks that have come to the disk, or left it.
type change struct {
	ids []chunk.ID
	way direction
}

type direction int64

const (
	gained direction = 1
	lost   direction = -1
)

func (l *ledger) apply(s *setting, c change) {
	for _, id := range c.ids {
		l.count(s, id, c.way)
	}
}

// count accounts for one such chunk, and reports whether the pending share has it.
func (l *ledger) count(s *setting, id chunk.ID, way direction) bool {
	var in [tiers]bool
	var bytes int64 // by the first tier that has it, as in a review
	for tier, p := range slices.Backward(s.parts[:]) {
		if p.share == nil {
			continue
		}
		if c, ok := p.share.Find(id); ok {
			in[tier], bytes = true, int64(way)*size(c.Bytes)
			l.missing[tier] -= bytes
		}
	}
	if in[active] || in[pending] {
		l.owed -= bytes
	}
	if in == [tiers]bool{} && way == gained {
		l.surplus = append(l.surplus, id)
	}
	l.used += bytes
	return in[pending]
}

// size never gives 0, so that no bytes missing means no chunk missing.
func size(meanBytes int64) int64 { return max(meanBytes, 1) }

// fits reports whether to fill w. The ledger counts each chunk as its track's mean, so it only keeps
// the lower tiers out of the way. Whether the first one fits is for the disk to say.
func (h *Holder) fits(w *want) bool {
	need := h.ledger.used + h.queue.flyingBytes + w.bytes
	switch w.tier {
	case active:
		return h.ledger.missing[pending] == 0 || need+h.ledger.missing[pending] <= h.Capacity
	case ahead:
		return need <= h.roomAhead()
	}
	return true
}

// roomAhead gives the most that the disk may hold after a fill ahead.
func (h *Holder) roomAhead() int64 {
	return h.Capacity - h.ledger.owed - h.margin - int64(StagingRoom*float64(h.Capacity))
}

// fillsAhead reports whether more will be filled ahead. A repair waits for that before it asks a late
// access point for its planned share, so it must not hold where stand-ins have taken the room.
func (h *Holder) fillsAhead() bool {
	missing, free := h.ledger.missing[ahead], h.roomAhead()-h.ledger.used
	if missing == 0 {
		return false
	}
	return free >= missing || free >= h.saved.parts[ahead].share.LargestChunk()
}

// Cramped says that the disk had no room for a fill. Call it after Failed. Some of the copies that
// were filled ahead, if there are any, give way.
func (h *Holder) Cramped(f Fill) {
	h.denied, h.cramped = false, true
	if h.saved.parts[ahead].share != nil && h.margin < h.Capacity {
		h.margin = max(h.margin, h.Capacity-h.ledger.used-h.ledger.owed) + max(h.Capacity/50, f.Bytes)
		h.reviewIsDue = true
	}
}
