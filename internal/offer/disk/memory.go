package disk

import (
	"io"
	"sync"
)

// Memory is a folder that lasts as long as its files are open, for a small cache beside a failing disk.
type Memory struct{}

// Open implements FS. Each call gives a new, empty file.
func (Memory) Open(string) (File, error) { return &memoryFile{}, nil }

// Rename implements FS. Its files have no names.
func (Memory) Rename(string, string) error { return nil }

// Sync implements FS.
func (Memory) Sync() error { return nil }

type memoryFile struct {
	mu   sync.Mutex
	data []byte
}

func (f *memoryFile) ReadAt(p []byte, off int64) (int, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return readFrom(f.data, p, off)
}

func (f *memoryFile) WriteAt(p []byte, off int64) (int, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.data = overlay(f.data, write{off, p})
	return len(p), nil
}

func (f *memoryFile) Size() (int64, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return int64(len(f.data)), nil
}

func (f *memoryFile) Sync() error { return nil }

func (f *memoryFile) Uncache() {}

func (f *memoryFile) ReadAhead(int64, int64) {}

func (f *memoryFile) Close() error { return nil }

func readFrom(data, p []byte, off int64) (int, error) {
	n := copy(p, data[min(off, int64(len(data))):])
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}
