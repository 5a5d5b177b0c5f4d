package edition

import (
	"runtime"
	"sync"
	"weak"

	"velmora.example/roadside.git/internal/media/title"
)

// Cache are those in use by the tablets that have one credential.
type Cache struct{ byDigest[Edition] }

// Decode gives the edition of a manifest, which is decoded once for all that use it.
func (s *Cache) Decode(encoded []byte) (*Edition, error) {
	digest := title.Sum(encoded)
	known := s.Get(digest)
	if known != nil {
		return known, nil
	}
	e, err := decode(encoded)
	if err == nil {
		s.put(digest, e)
	}
	return e, err
}

// byDigest finds decoded blobs by their digest, for as long as any tablet uses them.
type byDigest[T any] struct {
	values sync.Map // title.Hash to weak.Pointer[T]
}

func (c *byDigest[T]) Get(digest title.Hash) *T {
	value, _ := c.values.Load(digest)
	pointer, _ := value.(weak.Pointer[T])
	return pointer.Value()
}

func (c *byDigest[T]) Find(matches func(*T) bool) (found []*T) {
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

// ManifestSuffix ends the name of each manifest's file in a spool.
const ManifestSuffix = ".manifest"

// ManifestFile names the file that the views of one version share.
func ManifestFile(digest title.Hash) string { return digest.String() + ManifestSuffix }
