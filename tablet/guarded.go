package tablet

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
)

const (
	// A write that is given up costs only memory. A read costs a download, so it gets longer than a chunk plays.
	chunkWriteWait, chunkReadWait = time.Second, 6 * time.Second
	mostChunkCalls                = 4
	// mostUnwritten is the bytes of chunks that memory holds for a disk which hangs or fails: some 40 s of film.
	mostUnwritten = 32 << 20
)

// A guardedShelf bounds each wait for the shelf under it, and keeps in memory the chunks that it can't write.
// Its remove never waits. Calls of put must not overlap.
type guardedShelf struct {
	shelf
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

func newGuardedShelf(under shelf) *guardedShelf {
	return &guardedShelf{
		shelf:     under,
		reads:     diskcall.NewReader(chunkReadWait, mostChunkCalls),
		writes:    diskcall.NewGuard(chunkWriteWait, mostChunkCalls),
		unwritten: map[title.Hash][]byte{},
		unread:    map[title.Hash]error{},
	}
}

func (s *guardedShelf) put(hash title.Hash, b []byte) error {
	s.finishRemoving() // It needs their room, and may be one of them.
	write := func() (title.Hash, error) { return hash, s.shelf.put(hash, b) }
	_, err := diskcall.Get(s.writes, hash, write, s.dropFromMemory)
	if err == nil {
		err = s.checkReadable(hash)
	}
	if err != nil && !isFull(err) && s.keepInMemory(hash, b, err) {
		return nil
	}
	return err
}

// checkReadable deletes a chunk that has just been written, if it could not be read back. It would be fetched without end.
func (s *guardedShelf) checkReadable(hash title.Hash) error {
	s.mu.Lock()
	err := s.unread[hash]
	delete(s.unread, hash)
	s.mu.Unlock()
	err = cmp.Or(err, s.reads.Refusal(hash))
	if err != nil {
		s.writes.Insist(hash, func() { s.shelf.remove(hash) })
	}
	return err
}

func (s *guardedShelf) keepInMemory(hash title.Hash, b []byte, cause error) (kept bool) {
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

func (s *guardedShelf) dropFromMemory(hash title.Hash) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.unwritten, hash)
}

func (s *guardedShelf) get(c title.Chunk) ([]byte, error) {
	s.mu.Lock()
	b, inMemory := s.unwritten[c.Hash]
	s.mu.Unlock()
	if inMemory {
		return slices.Clone(b), nil
	}
	b, err := s.reads.Read(c.Hash, func() ([]byte, error) { return s.shelf.get(c) })
	if errors.Is(err, syscall.EIO) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.unread[c.Hash] = err
	}
	return b, err
}

// reuse keeps nothing while a write hangs, since these may be its bytes.
func (s *guardedShelf) reuse(b []byte) {
	if !s.writes.IsHung() {
		s.shelf.reuse(b)
	}
}

func (s *guardedShelf) remove(hash title.Hash) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.unwritten, hash)
	s.removed = append(s.removed, hash)
	if len(s.removed) == 1 {
		go s.finishRemoving()
	}
}

func (s *guardedShelf) finishRemoving() {
	s.deleting.Lock()
	defer s.deleting.Unlock()
	s.mu.Lock()
	removed := s.removed
	s.removed = nil
	s.mu.Unlock()
	for _, hash := range removed {
		s.writes.Insist(hash, func() { s.shelf.remove(hash) })
	}
}
