package store

import (
	"bytes"
	"crypto/rand"
	"fmt"
)

// Probe writes a free block, syncs it and reads it back. A disk that passes is there, however many of
// its copies have a bad sector. The read must not come from memory, or a disk that writes and for a
// while reads nothing would pass, and lose its copies one by one.
func (s *Store) Probe() error {
	s.commitMu.Lock()
	defer s.commitMu.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	block := s.space.take(1)
	defer s.space.give(block)
	written, read := make([]byte, blockBytes), make([]byte, blockBytes)
	_, _ = rand.Read(written) // It never fails.
	err := s.unlocked(func() error { return transfer(s.data.WriteAt, block, written, 0) })
	if err != nil {
		return err
	}
	err = s.noteSync(s.unlocked(s.data.Sync))
	if err != nil {
		return err
	}
	err = s.unlocked(func() error {
		s.data.Uncache()
		return transfer(s.data.ReadAt, block, read, 0)
	})
	if err == nil && !bytes.Equal(read, written) {
		return fmt.Errorf("%w: a block came back changed", ErrUnreadable)
	}
	return err
}
