package store

import (
	"crypto/sha256"

	"velmora.example/roadside.git/internal/media/chunk"
)

// An entry is a held chunk. Entries are most of an access point's memory, so one takes 72 bytes
// and, unless its chunk lies in several extents, no other allocation. It must have no pointer: see scattered.
type entry struct {
	digest      [sha256.Size]byte
	track       chunk.TrackID
	index, size int32
	only        [1]extent

	several uint32 // its number in scattered, or 0 if it lies only in one extent
	users   int32  // readers, plus one while the chunk is in the store or in the durable index
	syncs   uint16 // Store.failedSyncs when its first byte was written
	kind    Kind
	suspect bool // a sync of its blocks has failed
	refused bool // a write to them has
	hashed  bool // its hash has found them right, since the start
}

func newEntry(c Chunk, kind Kind, extents []extent) *entry {
	e := &entry{digest: c.Digest, track: c.ID.Track, index: c.ID.Index, size: c.Size, only: [1]extent(extents), users: 1, kind: kind}
	if len(extents) > 1 {
		e.several = scattered.add(e, extents)
	}
	return e
}

func (e *entry) id() chunk.ID { return chunk.ID{Track: e.track, Index: e.index} }

func (e *entry) chunk() Chunk { return Chunk{ID: e.id(), Size: e.size, Digest: e.digest} }

func (e *entry) extents() []extent {
	if e.several != 0 {
		return scattered.of(e)
	}
	return e.only[:]
}
