package edition

import (
	"cmp"
	"sync"
	"sync/atomic"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
)

// A view that begins over cellular has at first only its manifest's outline. Until the whole has come, it takes
// chunks from the origin alone, which also tells it each hash that it lacks. journal/quick-start.md has the gain.

// A completion has what an outline lacks, as far as that has come.
type completion struct {
	// described maps a chunk.ID to the title.Hash that the origin gave.
	described sync.Map
	whole     atomic.Pointer[Edition]
}

// Fullest gives the edition of the whole manifest if that has come, and otherwise e.
func (e *Edition) Fullest() *Edition {
	if e.completion == nil {
		return e
	}
	return cmp.Or(e.completion.whole.Load(), e)
}

// IsWhole reports that the whole manifest has come.
func (e *Edition) IsWhole() bool { return e.Fullest().completion == nil }

// Chunk gives a zero hash for a chunk whose hash has yet to come.
func (e *Edition) Chunk(track int, index int32) title.Chunk {
	c := e.Fullest().Tracks[track].Chunks[index]
	if e.completion != nil && c.Hash == (title.Hash{}) {
		hash, _ := e.completion.described.Load(chunk.ID{Track: e.Tracks[track].ID, Index: index})
		c.Hash, _ = hash.(title.Hash)
	}
	return c
}

// LacksHash reports a chunk of an outline that the origin has yet to describe.
func (e *Edition) LacksHash(c title.Chunk) bool {
	return e.completion != nil && c.Hash == (title.Hash{})
}

// Describe takes the hash of such a chunk.
func (e *Edition) Describe(id chunk.ID, hash title.Hash) { e.completion.described.Store(id, hash) }

// CompleteWith takes the whole manifest of an outline.
func (e *Edition) CompleteWith(whole *Edition) { e.completion.whole.Store(whole) }
