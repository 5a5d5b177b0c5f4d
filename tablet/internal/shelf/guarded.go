package shelf

import (
	"cmp"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"syscall"
	"time"

	"velmora.example/roadside.git/internal/base/diskcall"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/tablet/internal/spool"
)

const (
	// A write that is given up costs only memory.
	chunkWriteWait = time.Second
	// ChunkReadWait is longer than a chunk plays, since a read that is given up costs a download.
	ChunkReadWait  = 6 * time.Second
	mostChunkCalls = 4
	// mostUnwritten is the bytes of chunks that memory holds for a disk which hangs or fails: some 40 s of film.
	mostUnwritten = 32 << 20
)

// A guarded bounds each wait for the shelf under it, and keeps in memory the chunks that it can't write.
// Its remove never waits. Calls of put must not overlap.
type guarded struct {
	Shelf
	reads  *diskcall.Reader
	writes *diskcall.Guard
	// deleting is held while chunks that have left removed are deleted.
	deleting sync.Mutex

	mu        sync.Mutex
	removed   []title.Hash
	unwritten map[title.Hash][]byte
	// unread has the chunks whose last read the disk has failed.
	unread map[title.Hash]error
}

// NewGuarded bounds each wait for a shelf, and keeps in memory the chunks that it can't write.
func NewGuarded(under Shelf) *guarded {
	return &guarded{
		Shelf:     under,
		reads:     diskcall.NewReader(ChunkReadWait, mostChunkCalls),
		writes:    diskcall.NewGuard(chunkWriteWait, mostChunkCalls),
		unwritten: map[title.Hash][]byte{},
		unread:    map[title.Hash]error{},
	}
}

func (s *guarded) Put(hash title.Hash, b []byte) error {
	s.FinishRemoving() // It needs their room, and may be one of them.
	write := func() (title.Hash, error) { return hash, s.Shelf.Put(hash, b) }
	_, err := diskcall.Get(s.writes, hash, write, s.dropFromMemory)
	if err == nil {
		err = s.checkReadable(hash)
	}
	if err != nil && !spool.IsFull(err) && s.keepInMemory(hash, b, err) {
		return nil
	}
	return err
}

// checkReadable deletes a chunk that has just been written, if it could not be read back. It would be fetched without end.
func (s *guarded) checkReadable(hash title.Hash) error {
	s.mu.Lock()
	err := s.unread[hash]
	delete(s.unread, hash)
	s.mu.Unlock()
	err = cmp.Or(err, s.reads.Refusal(hash))
	if err != nil {
		s.writes.Insist(hash, func() { s.Shelf.Remove(hash) })
	}
	return err
}

func (s *guarded) keepInMemory(hash title.Hash, b []byte, cause error) (kept bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	bytes := len(b)
	for _, other := range s.unwritten {
		bytes += len(other)
	}
	if bytes > mostUnwritten {
		return false
	}
	if len(s.unwritten) == 0 {
		slog.Warn("keeping chunks in memory, since the spool can't take them", "error", cause)
	}
	s.unwritten[hash] = slices.Clone(b)
	return true
}

func (s *guarded) dropFromMemory(hash title.Hash) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.unwritten, hash)
}

func (s *guarded) Get(c title.Chunk) ([]byte, error) {
	s.mu.Lock()
	b, inMemory := s.unwritten[c.Hash]
	s.mu.Unlock()
	if inMemory {
		return slices.Clone(b), nil
	}
	b, err := s.reads.Read(c.Hash, func() ([]byte, error) { return s.Shelf.Get(c) })
	if errors.Is(err, syscall.EIO) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.unread[c.Hash] = err
	}
	return b, err
}

// Reuse keeps nothing while a write hangs, since these may be its bytes.
func (s *guarded) Reuse(b []byte) {
	if !s.writes.IsHung() {
		s.Shelf.Reuse(b)
	}
}

func (s *guarded) Remove(hash title.Hash) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.unwritten, hash)
	s.removed = append(s.removed, hash)
	if len(s.removed) == 1 {
		go s.FinishRemoving()
	}
}

func (s *guarded) FinishRemoving() {
	s.deleting.Lock()
	defer s.deleting.Unlock()
	s.mu.Lock()
	removed := s.removed
	s.removed = nil
	s.mu.Unlock()
	for _, hash := range removed {
		s.writes.Insist(hash, func() { s.Shelf.Remove(hash) })
	}
}
