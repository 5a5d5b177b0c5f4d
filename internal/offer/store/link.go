package store

import (
	"crypto/sha256"
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
)

// links counts the entries that lie in the blocks of another. The index says nothing more of them
// than of any copy, so they are found again at a start.
type links struct {
	// further gives, for the first extent of a chunk's bytes, how many entries beyond one use them.
	further map[extent]int32
	bytes   int64
}

func (l *links) add(e *entry) {
	if l.further == nil {
		l.further = map[extent]int32{}
	}
	l.further[e.only[0]]++
	l.bytes += int64(e.size)
}

// drop ends an entry's use of its blocks, and reports whether another still uses them.
func (l *links) drop(e *entry) bool {
	first := e.only[0]
	if l.further[first] == 0 {
		return false
	}
	l.bytes -= int64(e.size)
	l.further[first]--
	if l.further[first] == 0 {
		delete(l.further, first)
	}
	return true
}

// once corrects a usage that has counted each entry by itself. Deleting one of two frees nothing.
func (l *links) once(u Usage) Usage {
	deleted := min(l.bytes, u.Deleted)
	u.Deleted -= deleted
	u.Copies -= min(l.bytes-deleted, u.Copies)
	return u
}

func (s *Store) findLinks() {
	seen := map[extent]bool{}
	s.eachIndexed(nil, func(e *entry) {
		if seen[e.only[0]] {
			s.links.add(e)
		}
		seen[e.only[0]] = true
	})
}

// Link holds a chunk as Written, in the blocks of a copy with the same index and hash in another
// track. That takes no room, and either can be deleted without the other. Link verifies the bytes,
// and reports false if there is no such copy or the chunk is already held.
func (s *Store) Link(c Chunk) bool {
	twin, found := s.twinOf(c)
	if !found {
		return false
	}
	r, err := s.Open(twin)
	if err != nil {
		return false
	}
	defer r.Close()
	s.mu.Lock()
	defer s.mu.Unlock()
	if !r.entry.isTwinOf(c) || s.find(c.ID) != nil {
		return false
	}
	e := newEntry(c, Written, slices.Clone(r.entry.extents()))
	e.syncs = s.failedSyncs
	s.links.add(e)
	s.insert(e)
	return true
}

// HashOf gives a chunk's hash, or zeros if it is absent. It touches no disk.
func (s *Store) HashOf(id chunk.ID) (hash [sha256.Size]byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if e := s.find(id); e != nil {
		return e.digest
	}
	return hash
}

// twinOf looks through the tracks, since an index by hash would take half as much memory again.
func (s *Store) twinOf(c Chunk) (chunk.ID, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for track := range s.tracks {
		e := s.find(chunk.ID{Track: track, Index: c.ID.Index})
		if e != nil && e.isTwinOf(c) {
			return e.id(), true
		}
	}
	return chunk.ID{}, false
}

func (e *entry) isTwinOf(c Chunk) bool {
	return e.kind == Copy && e.digest == c.Digest && e.size == c.Size
}
