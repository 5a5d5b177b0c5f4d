package tablet

import (
	"runtime"
	"sync"
	"weak"

	"velmora.example/roadside.git/internal/media/title"
)

// Shared lets many tablets in one process keep one copy of each chunk, and of each manifest if they have one credential.
// Each tablet still looks up its own titles, and fetches and verifies its own chunks.
type Shared struct {
	chunks memoryShelf
	// editions go by the key of a credential, since each has a pass that works for no other.
	editions sync.Map // string to *editions
}

// editions are those in use by the tablets that have one credential.
type editions struct{ byDigest[edition] }

func (s *Shared) editionsOf(key []byte) *editions {
	own, _ := s.editions.LoadOrStore(string(key), new(editions))
	return own.(*editions) //nolint:forcetypeassert // Nothing else is stored.
}

// NewShared returns an empty Shared.
func NewShared() *Shared {
	return &Shared{chunks: memoryShelf{chunks: map[title.Hash]sharedChunk{}}}
}

// decode gives the edition of a manifest, which is decoded once for all that use it.
func (s *editions) decode(encoded []byte) (*edition, error) {
	digest := title.Sum(encoded)
	known := s.get(digest)
	if known != nil {
		return known, nil
	}
	e, err := decodeEdition(encoded)
	if err == nil {
		s.put(digest, e)
	}
	return e, err
}

// byDigest finds decoded blobs by their digest, for as long as any tablet uses them.
type byDigest[T any] struct {
	values sync.Map // title.Hash to weak.Pointer[T]
}

func (c *byDigest[T]) get(digest title.Hash) *T {
	value, _ := c.values.Load(digest)
	pointer, _ := value.(weak.Pointer[T])
	return pointer.Value()
}

func (c *byDigest[T]) find(matches func(*T) bool) (found []*T) {
	for _, value := range c.values.Range {
		pointer, _ := value.(weak.Pointer[T])
		known := pointer.Value()
		if known != nil && matches(known) {
			found = append(found, known)
		}
	}
	return found
}

func (c *byDigest[T]) put(digest title.Hash, value *T) {
	pointer := weak.Make(value)
	c.values.Store(digest, pointer)
	runtime.AddCleanup(value, func(struct{}) { c.values.CompareAndDelete(digest, pointer) }, struct{}{})
}
