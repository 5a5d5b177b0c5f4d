// Package shelf stores verified chunks by their hash: in memory, or on a disk that may hang, fail or return wrong bytes.
package shelf

import (
	"errors"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/tablet/internal/spool"
)

// A Shelf stores verified chunks by their hash. Each put is matched by one remove.
type Shelf interface {
	Put(title.Hash, []byte) error
	Get(title.Chunk) ([]byte, error)
	Remove(title.Hash)
	// FinishRemoving waits for the room of the chunks that have been removed.
	FinishRemoving()
	// Buffer gives room for a chunk. Its caller, or that of get, may pass those bytes to reuse once it has done with them.
	Buffer(size int32) []byte
	Reuse([]byte)
}

var errNotHeld = errors.New("the chunk is not held")

// memory keeps one copy of a chunk, however many tablets hold it.
type memory struct {
	mu     sync.Mutex
	chunks map[title.Hash]sharedChunk
}

type sharedChunk struct {
	bytes   []byte
	holders int
}

func (s *memory) Put(hash title.Hash, b []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.chunks[hash]
	if c.holders++; c.bytes == nil {
		c.bytes = b
	}
	s.chunks[hash] = c
	return nil
}

func (s *memory) Get(c title.Chunk) ([]byte, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if held, ok := s.chunks[c.Hash]; ok {
		return held.bytes, nil
	}
	return nil, errNotHeld
}

func (s *memory) Remove(hash title.Hash) {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.chunks[hash]
	if c.holders--; c.holders > 0 {
		s.chunks[hash] = c
	} else {
		delete(s.chunks, hash)
	}
}

func (*memory) FinishRemoving() {}

func (*memory) Buffer(size int32) []byte { return make([]byte, size) }

// Reuse does nothing, since those may be the bytes that are held.
func (*memory) Reuse([]byte) {}

// Disk keeps a file for each chunk, named by its hash. Nothing is synced, since a checked
// verifies every read, and a chunk that a power cut spoils can be fetched again.
type Disk string

// Suffix ends the name of each chunk's file.
const Suffix = ".chunk"

// Path names a chunk's file.
func (s Disk) Path(hash title.Hash) string {
	return filepath.Join(string(s), hash.String()+Suffix)
}

// Put implements Shelf.
func (s Disk) Put(hash title.Hash, b []byte) error {
	err := writeInPieces(s.Path(hash), b)
	if err != nil {
		s.Remove(hash)
	}
	return err
}

// filePiece is the most to write at once. For a whole chunk Linux would break up, and clear, megabytes of unused memory.
const filePiece = 128 << 10

func writeInPieces(path string, b []byte) error {
	file, err := durable.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	for piece := range slices.Chunk(b, filePiece) {
		_, err = file.Write(piece)
		if err != nil {
			break
		}
	}
	return errors.Join(err, file.Close())
}

// Get implements Shelf.
func (s Disk) Get(c title.Chunk) ([]byte, error) {
	file, err := os.Open(s.Path(c.Hash))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if info.Size() != int64(c.Size) {
		return nil, title.ErrWrongBytes
	}
	b := s.Buffer(c.Size)
	_, err = io.ReadFull(file, b)
	return b, err
}

// spareBuffers saves the kernel from finding and clearing a chunk's pages anew.
var spareBuffers sync.Pool

// leastSpare leaves the large buffers to the picture, whose chunks need them.
const leastSpare = 256 << 10

// Buffer implements Shelf.
func (Disk) Buffer(size int32) []byte {
	if size < leastSpare {
		return make([]byte, size)
	}
	spare, _ := spareBuffers.Get().(*[]byte)
	if spare == nil || cap(*spare) < int(size) {
		return make([]byte, size)
	}
	return (*spare)[:size]
}

// Reuse implements Shelf.
func (Disk) Reuse(b []byte) {
	if cap(b) >= leastSpare {
		spareBuffers.Put(&b)
	}
}

// Remove implements Shelf.
func (s Disk) Remove(hash title.Hash) { spool.DiscardFile(s.Path(hash)) }

// FinishRemoving implements Shelf.
func (Disk) FinishRemoving() {}

// NewMemory gives a shelf that many tablets may share.
func NewMemory() Shelf { return &memory{chunks: map[title.Hash]sharedChunk{}} }

// Open gives the shelf in a spool's folder, and the chunks that are on it, oldest first. They have yet to be checked.
func Open(in *spool.Store) (s Shelf, found []title.Chunk, err error) {
	files, err := in.List(Suffix)
	if err != nil {
		return nil, nil, err
	}
	for _, file := range files {
		hash, err := title.ParseHash(file.Stem)
		if err == nil {
			found = append(found, title.Chunk{Hash: hash, Size: int32(min(file.Size(), math.MaxInt32))})
		}
	}
	return NewGuarded(newChecked(Disk(in.Folder()))), found, nil
}

// LacksRoom reports a folder whose disk is known to have fewer bytes free.
func LacksRoom(dir string, bytes int64) bool {
	free, isKnown := FreeBytes(dir)
	return isKnown && free < bytes
}
