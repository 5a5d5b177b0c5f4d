package disk

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"velmora.example/roadside.git/internal/base/durable"
)

// A readOnlyFile was opened while its file system took no writes. Each write tries to open it
// for writing, and from the first that can, it is an ordinary file.
type readOnlyFile struct {
	dir    *Dir
	name   string
	reader File

	mu     sync.Mutex
	writer File // nil until then
}

func openReadOnly(dir *Dir, name string) (File, error) {
	f, err := os.Open(filepath.Join(dir.path, name))
	if errors.Is(err, fs.ErrNotExist) {
		return &readOnlyFile{dir: dir, name: name, reader: &memoryFile{}}, nil
	}
	if err != nil {
		return nil, err
	}
	return &readOnlyFile{dir: dir, name: name, reader: &realFile{File: f, turns: dir.turns}}, nil
}

func (f *readOnlyFile) current() File {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.writer != nil {
		return f.writer
	}
	return f.reader
}

func (f *readOnlyFile) ReadAt(p []byte, off int64) (int, error) { return f.current().ReadAt(p, off) }

func (f *readOnlyFile) Size() (int64, error) { return f.current().Size() }

func (f *readOnlyFile) Uncache() { f.current().Uncache() }

func (f *readOnlyFile) ReadAhead(off, n int64) { f.current().ReadAhead(off, n) }

func (f *readOnlyFile) WriteAt(p []byte, off int64) (int, error) {
	err := f.reopen()
	if err != nil {
		return 0, err
	}
	return f.current().WriteAt(p, off)
}

func (f *readOnlyFile) reopen() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.writer != nil {
		return nil
	}
	err := durable.MakeDir(f.dir.path)
	if err != nil {
		return err
	}
	writer, err := f.dir.openToWrite(f.name)
	if err != nil {
		return err
	}
	err = durable.SyncDir(f.dir.path) // The file may be new.
	if err != nil {
		return errors.Join(err, writer.Close())
	}
	f.writer = writer
	return nil
}

func (f *readOnlyFile) Sync() error {
	file := f.current()
	if file == f.reader {
		return nil
	}
	return file.Sync()
}

func (f *readOnlyFile) Close() error {
	file := f.current()
	if file == f.reader {
		return file.Close()
	}
	return errors.Join(file.Close(), f.reader.Close())
}
