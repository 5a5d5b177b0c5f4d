// Package disk is the little of a file system that an access point's store needs. Dir is the
// real one. Model loses what was not synced, since killing a process is not a power cut.
package disk

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	"velmora.example/roadside.git/internal/base/durable"
)

// FS is one folder of files.
type FS interface {
	// Open opens a file for reading and writing, and creates it if it is missing.
	Open(name string) (File, error)
	// Rename gives a file another's name. Both stay open, if they are.
	Rename(from, to string) error
	// Sync makes the names of the folder's files durable.
	Sync() error
}

// File is an open file. Its methods may be called concurrently.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// Size gives the file's length in bytes.
	Size() (int64, error)
	// Sync makes every write that has returned durable. If it fails, those writes may be lost
	// for good, even if a later Sync succeeds.
	Sync() error
	// Uncache has what is synced be read from the disk again, and not from memory.
	Uncache()
	// ReadAhead has the disk begin on bytes that will soon be read. From then on it reads no others ahead.
	ReadAhead(off, n int64)
}

// MaxCalls bounds the reads in progress, and the writes, since each may tie up a thread.
const MaxCalls = 4

// turns are apart for each kind of call, so that writes that hang hold up no read.
type turns struct{ reads, writes chan struct{} }

// Dir is a folder of the real file system.
type Dir struct {
	path  string
	turns turns
}

// OpenDir returns the folder at path, which it creates, durably, if it is missing. On a file
// system that is mounted read-only, what is missing reads as empty, and writes fail until it is
// mounted for writing again.
func OpenDir(path string) (*Dir, error) {
	err := unlessReadOnly(durable.MakeDir(path))
	if err != nil {
		return nil, err
	}
	return &Dir{path: path, turns: turns{make(chan struct{}, MaxCalls), make(chan struct{}, MaxCalls)}}, nil
}

// ReadOnly reports whether err comes from a file system that is mounted read-only.
func ReadOnly(err error) bool { return errors.Is(err, syscall.EROFS) }

func unlessReadOnly(err error) error {
	if ReadOnly(err) {
		return nil
	}
	return err
}

// Open implements FS.
func (d *Dir) Open(name string) (File, error) {
	f, err := d.openToWrite(name)
	noFolder := errors.Is(err, fs.ErrNotExist) // OpenDir could not make it.
	if ReadOnly(err) || noFolder {
		return openReadOnly(d, name)
	}
	return f, err
}

func (d *Dir) openToWrite(name string) (File, error) {
	f, err := durable.OpenFile(filepath.Join(d.path, name), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	return &realFile{File: f, turns: d.turns}, nil
}

// Rename implements FS.
func (d *Dir) Rename(from, to string) error {
	return os.Rename(filepath.Join(d.path, from), filepath.Join(d.path, to))
}

// Sync implements FS.
func (d *Dir) Sync() error {
	err := durable.SyncDir(d.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil // OpenDir could not make it, so no file was created.
	}
	return unlessReadOnly(err)
}

type realFile struct {
	*os.File
	turns
	stopGuessing sync.Once
}

func (f *realFile) ReadAt(p []byte, off int64) (int, error) {
	f.reads <- struct{}{}
	defer func() { <-f.reads }()
	return f.File.ReadAt(p, off)
}

func (f *realFile) WriteAt(p []byte, off int64) (int, error) {
	f.writes <- struct{}{}
	defer func() { <-f.writes }()
	return f.File.WriteAt(p, off)
}

func (f *realFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
