package holder

import (
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/duty"
)

// After a restore, the last copy of a lost chunk may be stored under a track that the origin does not know. Such a twin is
// not deleted. It is linked to the lost chunk's ID, under which it is then reported and fetched.

// linkBatch bounds how long a switch can wait behind linking, which reads each chunk.
const linkBatch = 8

// spareTwins gives those of some surplus chunks that are no lost chunk's twin. The others are to be linked.
func (h *Holder) spareTwins(ids []chunk.ID) []chunk.ID {
	losses := h.newest.losses
	if len(losses.Prints) == 0 || h.HashOf == nil {
		return ids
	}
	return slices.DeleteFunc(ids, func(id chunk.ID) bool {
		lost, isTwin := losses.TwinOf(id.Index, h.HashOf(id))
		if isTwin && !h.have.has(lost.ID) && !slices.Contains(h.unlinked, lost) {
			h.unlinked = append(h.unlinked, lost)
		}
		return isTwin
	})
}

// link gives the next links. One that the disk does not make is given again after the next review.
func (h *Holder) link() (Work, bool) {
	h.unlinked = slices.DeleteFunc(h.unlinked, func(p duty.Print) bool { return !h.newest.losses.Chunks.Has(p.ID) })
	if len(h.unlinked) == 0 {
		return Work{}, false
	}
	n := min(len(h.unlinked), linkBatch)
	h.linking, h.unlinked = h.unlinked[:n:n], h.unlinked[n:]
	return Work{Link: h.linking}, true
}
