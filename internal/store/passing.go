package store

import (
	"bytes"
	"io"
	"slices"

	"velmora.example/roadside.git/internal/chunk"
)

// PassingBytes of spare chunks can be held in memory: one chunk that is being sent, and the next.
// Twice as much would spare the disk only a few more of its writes.
const PassingBytes = 6 << 20

// passing is the spare chunks that are held in memory. Their entries have no blocks.
type passing struct {
	// chunks has the oldest first.
	chunks []*inMemory
	bytes  int64
}

type inMemory struct {
	entry  *entry
	pieces []*buffer
}

// memoryFor gives what a chunk takes, in whole pieces.
func memoryFor(size int32) int64 { return (int64(size) + pieceBytes - 1) / pieceBytes * pieceBytes }

// add gives a chunk memory, if there is enough.
func (p *passing) add(c Chunk) *entry {
	if p.bytes+memoryFor(c.Size) > PassingBytes {
		return nil
	}
	m := &inMemory{entry: newEntry(c, Spare, []extent{{}})}
	for range memoryFor(c.Size) / pieceBytes {
		m.pieces = append(m.pieces, buffers.Get().(*buffer))
	}
	p.chunks = append(p.chunks, m)
	p.bytes += memoryFor(c.Size)
	return m.entry
}

// find gives nil for a chunk that is on the disk.
func (p *passing) find(e *entry) *inMemory {
	at := slices.IndexFunc(p.chunks, func(m *inMemory) bool { return m.entry == e })
	if at < 0 {
		return nil
	}
	return p.chunks[at]
}

// drop frees a chunk's memory, and reports whether it had any.
func (p *passing) drop(e *entry) bool {
	m := p.find(e)
	if m == nil {
		return false
	}
	for _, piece := range m.pieces {
		buffers.Put(piece)
	}
	p.chunks = slices.DeleteFunc(p.chunks, func(other *inMemory) bool { return other == m })
	p.bytes -= memoryFor(e.size)
	return true
}

// Pass is Put of a spare chunk, but keeps it in memory if PassingBytes have room for it.
func (s *Store) Pass(c Chunk, r io.Reader) error { return s.put(c, Spare, true, r) }

// moveToDisk is Keep for a chunk in memory, and closes r. It lets go of the chunk first, since the quota
// may have no room for two.
func (s *Store) moveToDisk(r *Reader) bool {
	c := r.Chunk()
	content := make([]byte, c.Size)
	_, err := r.ReadAt(content, 0)
	r.Close()
	s.Evict(c.ID)
	return err == nil && s.Put(c, Written, bytes.NewReader(content)) == nil
}

// InTheWay lists the spare chunks to evict so that memory has room for a size, the oldest first.
// It passes over those that are being read, or are needed, and lists none if the rest are too few.
func (s *Store) InTheWay(size int32, needed func(chunk.ID) bool) (ids []chunk.ID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	short := s.passing.bytes + memoryFor(size) - PassingBytes
	for _, m := range s.passing.chunks {
		e := m.entry
		if short > 0 && e.users == 1 && s.find(e.id()) == e && !needed(e.id()) {
			ids = append(ids, e.id())
			short -= memoryFor(e.size)
		}
	}
	if short > 0 {
		return nil
	}
	return ids
}
