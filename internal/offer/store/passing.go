package store

import (
	"bytes"
	"io"
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
)

// passing is the spare chunks that are held in memory. Their entries have no blocks.
type passing struct {
	// chunks has the oldest first.
	chunks []*inMemory
	bytes  int64
}

type inMemory struct {
	entry  *entry
	pieces []*buffer
	tags   tags
}

// add gives a chunk memory, if there is enough.
func (p *passing) add(c Chunk) *entry {
	memory := chunk.MemoryFor(int64(c.Size))
	if p.bytes+memory > chunk.PassingBytes {
		return nil
	}
	m := &inMemory{entry: newEntry(c, Spare, []extent{{}})}
	for range memory / pieceBytes {
		m.pieces = append(m.pieces, buffers.Get().(*buffer))
	}
	p.chunks = append(p.chunks, m)
	p.bytes += memory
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
	p.bytes -= chunk.MemoryFor(int64(e.size))
	return true
}

// Pass is Put of a spare chunk, but keeps it in memory if chunk.PassingBytes have room for it.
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
