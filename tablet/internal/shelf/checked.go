package shelf

import (
	"sync"

	"velmora.example/roadside.git/internal/base/fingerprint"
	"velmora.example/roadside.git/internal/media/title"
)

// A checked gives only the bytes that a chunk's hash names, whatever the shelf under it does. A chunk
// has passed SHA-256 when it is put. Its reads are compared, in full, with the fingerprint of those bytes.
type checked struct {
	Shelf

	mu     sync.Mutex
	prints map[title.Hash]fingerprint.Value
}

func newChecked(under Shelf) *checked {
	return &checked{Shelf: under, prints: map[title.Hash]fingerprint.Value{}}
}

func (s *checked) Put(hash title.Hash, b []byte) error {
	err := s.Shelf.Put(hash, b)
	if err == nil {
		s.remember(hash, b)
	}
	return err
}

func (s *checked) Get(c title.Chunk) ([]byte, error) {
	b, err := s.Shelf.Get(c)
	if err == nil {
		err = s.check(c, b)
	}
	if err != nil {
		return nil, err
	}
	return b, nil
}

// check hashes a chunk that an earlier run has left, which has no fingerprint.
func (s *checked) check(c title.Chunk, b []byte) error {
	s.mu.Lock()
	want, isKnown := s.prints[c.Hash]
	s.mu.Unlock()
	switch {
	case !isKnown:
		return c.Verify(b)
	case fingerprint.Of(b) != want:
		return title.ErrWrongBytes
	}
	return nil
}

func (s *checked) remember(hash title.Hash, verified []byte) {
	value := fingerprint.Of(verified)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.prints[hash] = value
}

func (s *checked) Remove(hash title.Hash) {
	s.Shelf.Remove(hash)
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.prints, hash)
}
