package s3

import (
	"context"
	"fmt"
	"slices"

	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/media/title"
)

// MovePackUp leaves a pack that has keys below the floor whole under its present key alone, and reports whether it could.
// It takes each chunk from whichever key has it whole, or else from its loose copy. If one is nowhere, every key stays, and
// the other chunks are put loose. So no node ever writes wrong bytes over another's right ones.
func (s *Store) MovePackUp(ctx context.Context, pack Pack) (bool, error) {
	below, _, err := s.keysBelow(ctx, pack.Name)
	if len(below) == 0 {
		return false, err
	}
	s.movingPack.Lock()
	defer s.movingPack.Unlock()
	present := s.key(pack.Name)
	if s.stillHasHole(ctx, pack, present) {
		return false, nil
	}
	merged := newMerge(pack)
	lastIsWhole := false
	for _, key := range append(below, present) { // Another node writes the present key before it deletes the others.
		data, err := s.get(ctx, key)
		if err != nil && !absent(err) {
			return false, fmt.Errorf("S3: %w", err)
		}
		lastIsWhole = merged.take(cut(data, pack.Chunks))
	}
	if lastIsWhole {
		s.deleteEarlier(ctx, below)
		return true, nil
	}
	err = merged.fill(ctx, s)
	if err != nil {
		return false, err
	}
	hole := slices.Index(merged.whole, false)
	if hole < 0 {
		return true, s.replace(ctx, present, merged.data, below)
	}
	err = s.Put(ctx, merged.wholeChunks())
	if err == nil {
		s.holes.Store(present, hole)
	}
	return false, err
}

// stillHasHole keeps each count from reading all of a pack that has lost a chunk.
func (s *Store) stillHasHole(ctx context.Context, pack Pack, present string) bool {
	noted, _ := s.holes.Load(present)
	hole, hadHole := noted.(int)
	if !hadHole {
		return false
	}
	_, _, inPack := s.ReadChunk(ctx, pack, hole)
	_, loose := s.read(ctx, pack.Chunks[hole].Hash, s.readKey)
	return blob.Lost(inPack) && blob.Lost(loose)
}

// A merge is a pack that is being put together from checked chunks.
type merge struct {
	data []byte
	// chunks are the parts of data, and whole says which have been filled.
	chunks []title.Object
	whole  []bool
}

func newMerge(pack Pack) *merge {
	data := make([]byte, pack.Bytes())
	return &merge{data: data, chunks: cut(data, pack.Chunks), whole: make([]bool, len(pack.Chunks))}
}

// take fills in the chunks that are whole in one copy of the pack, and reports whether all are.
func (m *merge) take(copies []title.Object) (all bool) {
	all = true
	for i, object := range copies {
		if title.Verify(object) != nil {
			all = false
			continue
		}
		m.set(i, object.Data)
	}
	return all
}

// fill takes the rest from their loose copies, where there are any.
func (m *merge) fill(ctx context.Context, from blob.Store) error {
	return each(ctx, len(m.chunks), func(ctx context.Context, i int) error {
		if m.whole[i] {
			return nil
		}
		data, err := blob.ReadAll(from.Open(ctx, m.chunks[i].Hash))
		if blob.Lost(err) {
			return nil
		}
		if err == nil {
			m.set(i, data)
		}
		return err
	})
}

func (m *merge) set(index int, data []byte) {
	copy(m.chunks[index].Data, data)
	m.whole[index] = true
}

func (m *merge) wholeChunks() (chunks []title.Object) {
	for i, object := range m.chunks {
		if m.whole[i] {
			chunks = append(chunks, object)
		}
	}
	return chunks
}
