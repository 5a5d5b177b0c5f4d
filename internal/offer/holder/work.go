package holder

import (
	"velmora.example/roadside.git/internal/media/chunk"
)

// Fill is one chunk to fetch, verify and store.
type Fill struct {
	ID chunk.ID
	// Bytes is the size of the track's mean chunk.
	Bytes int64
	// From is a peer's index, or Origin. A peer gives any copy that it has verified, whether or not
	// it offers it, and says no at once if it has none or its uplink is taken.
	From int32
	// Urgent repair goes before staging on the backhaul, and bulk fill after it.
	Urgent bool
}

// Work is the next step that takes too long for the lock. It has Save and Review, or only Review, or Delete, or Compare.
type Work struct {
	// Save replaces the saved state, atomically and durably.
	Save []byte
	// Review may be run without the lock, which spares Done the work.
	Review *Review
	// Delete lists copies that are no longer offered.
	Delete []chunk.ID
	// Compare may be run without the lock too.
	Compare *Comparison
}
