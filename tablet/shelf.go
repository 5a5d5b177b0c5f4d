package tablet

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/media/title"
)

// A shelf stores verified chunks by their hash. Each put is matched by one remove.
type shelf interface {
	put(title.Hash, []byte) error
	get(title.Chunk) ([]byte, error)
	remove(title.Hash)
	// finishRemoving waits for the room of the chunks that have been removed.
	finishRemoving()
	// buffer gives room for a chunk. Its caller, or that of get, may pass those bytes to reuse once it has done with them.
	buffer(size int32) []byte
	reuse([]byte)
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

func (*memoryShelf) finishRemoving() {}

func (*memoryShelf) buffer(size int32) []byte { return make([]byte, size) }

// reuse does nothing, since those may be the bytes that are held.
func (*memoryShelf) reuse([]byte) {}

// diskShelf keeps a file for each chunk, named by its hash. Nothing is synced, since a checkedShelf
// verifies every read, and a chunk that a power cut spoils can be fetched again.
type diskShelf string

const spoolSuffix = ".chunk"

// spooledFile is a file in the spool, by its name without the suffix.
type spooledFile struct {
	stem string
	fs.FileInfo
}

// spooled lists the files that have a suffix, oldest first.
func spooled(dir, suffix string) (files []spooledFile, err error) {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		stem, fits := strings.CutSuffix(entry.Name(), suffix)
		info, unreadable := entry.Info()
		if fits && unreadable == nil {
			files = append(files, spooledFile{stem, info})
		}
	}
	slices.SortFunc(files, func(a, b spooledFile) int { return a.ModTime().Compare(b.ModTime()) })
	return files, err
}

// openSpool takes up what the tablet had when it last ran.
func (t *Tablet) openSpool() error {
	dir := t.cfg.Spool
	err := durable.MakeDirUnsynced(dir)
	if err != nil {
		return err
	}
	t.unchecked, err = t.held.recall(dir)
	if err != nil {
		return err
	}
	defer t.held.shelf.finishRemoving() // The files that a start saves may need the room.
	t.placement.recall()
	err = t.names.recall()
	if err == nil {
		t.withheld.earlier.tidy(t.withheld.list.Version(), t.names.passes(), t.cfg.Bundle)
	}
	return err
}

// checkSpool finds the chunks that a power cut has spoilt, newest first, before a player needs them.
func (t *Tablet) checkSpool() {
	for _, held := range slices.Backward(t.unchecked) {
		if t.life.Err() != nil {
			return
		}
		b, err := t.held.shelf.get(held.Chunk)
		t.held.shelf.reuse(b)
		t.mu.Lock()
		if err != nil && !isHung(err) && t.held.chunks[held.Hash] == held {
			t.held.remove(held)
			t.restartStreamsOn(held)
		}
		t.mu.Unlock()
	}
}

// restartStreamsOn starts again the streams that count on a chunk which is gone.
func (t *Tablet) restartStreamsOn(gone *holding) {
	for _, s := range slices.Clone(t.streams) {
		if slices.Contains(slices.Collect(maps.Values(s.pinned)), gone) {
			s.restart()
		}
	}
}

func (s diskShelf) path(hash title.Hash) string {
	return filepath.Join(string(s), hash.String()+spoolSuffix)
}

func (s diskShelf) put(hash title.Hash, b []byte) error {
	err := writeInPieces(s.path(hash), b)
	if err != nil {
		s.remove(hash)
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

func (s diskShelf) get(c title.Chunk) ([]byte, error) {
	file, err := os.Open(s.path(c.Hash))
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
	b := s.buffer(c.Size)
	_, err = io.ReadFull(file, b)
	return b, err
}

// spareBuffers saves the kernel from finding and clearing a chunk's pages anew.
var spareBuffers sync.Pool

// leastSpare leaves the large buffers to the picture, whose chunks need them.
const leastSpare = 256 << 10

func (diskShelf) buffer(size int32) []byte {
	if size < leastSpare {
		return make([]byte, size)
	}
	spare, _ := spareBuffers.Get().(*[]byte)
	if spare == nil || cap(*spare) < int(size) {
		return make([]byte, size)
	}
	return (*spare)[:size]
}

func (diskShelf) reuse(b []byte) {
	if cap(b) >= leastSpare {
		spareBuffers.Put(&b)
	}
}

func (s diskShelf) remove(hash title.Hash) { discardFile(s.path(hash)) }

func (diskShelf) finishRemoving() {}
