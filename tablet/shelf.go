package tablet

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"

	"velmora.example/roadside.git/internal/title"
)

// A shelf stores verified chunks by their hash. Each put is matched by one remove.
type shelf interface {
	put(title.Hash, []byte) error
	get(title.Chunk) ([]byte, error)
	remove(title.Hash)
}

var errNotHeld = errors.New("the chunk is not held")

// memoryShelf keeps one copy of a chunk, however many tablets hold it.
type memoryShelf struct {
	mu     sync.Mutex
	chunks map[title.Hash]sharedChunk
}

type sharedChunk struct {
	bytes   []byte
	holders int
}

func (s *memoryShelf) put(hash title.Hash, b []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.chunks[hash]
	if c.holders++; c.bytes == nil {
		c.bytes = b
	}
	s.chunks[hash] = c
	return nil
}

func (s *memoryShelf) get(c title.Chunk) ([]byte, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if held, ok := s.chunks[c.Hash]; ok {
		return held.bytes, nil
	}
	return nil, errNotHeld
}

func (s *memoryShelf) remove(hash title.Hash) {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.chunks[hash]
	if c.holders--; c.holders > 0 {
		s.chunks[hash] = c
	} else {
		delete(s.chunks, hash)
	}
}

// diskShelf keeps a file for each chunk. Nothing is synced, since a restarted tablet starts empty,
// and every read is verified.
type diskShelf string

const spoolSuffix = ".chunk"

func openDiskShelf(dir string) (diskShelf, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return "", err
	}
	left, err := fs.Glob(os.DirFS(dir), "*"+spoolSuffix)
	for _, name := range left {
		if hash, err := title.ParseHash(name[:len(name)-len(spoolSuffix)]); err == nil {
			diskShelf(dir).remove(hash)
		}
	}
	return diskShelf(dir), err
}

func (s diskShelf) path(hash title.Hash) string {
	return filepath.Join(string(s), hash.String()+spoolSuffix)
}

func (s diskShelf) put(hash title.Hash, b []byte) error {
	err := os.WriteFile(s.path(hash), b, 0o600)
	if err != nil {
		s.remove(hash)
	}
	return err
}

func (s diskShelf) get(c title.Chunk) ([]byte, error) {
	b, err := os.ReadFile(s.path(c.Hash))
	if err != nil {
		return nil, err
	}
	return b, c.Verify(b)
}

func (s diskShelf) remove(hash title.Hash) {
	if err := os.Remove(s.path(hash)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("can't delete a chunk from the spool", "error", err)
	}
}
