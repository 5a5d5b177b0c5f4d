package tablet

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/media/title"
)

// A saved file, in the spool, is savedHeader, a savedSum, and a value in CBOR. The header
// ends with the format's version.
const (
	savedHeader = "RSTB\x00\x01"
	// mostSavedBytes is more than any manifest takes.
	mostSavedBytes = 256 << 20
)

// A spool is the folder of small files that a tablet keeps across restarts. Without a folder it saves nothing.
type spool struct {
	dir string
	// write replaces a file.
	write func(path string, b []byte, mode fs.FileMode) error
	// makeWay deletes a chunk from the disk, and reports false if there is none.
	makeWay func() bool
}

// path is empty if there is no folder.
func (s *spool) path(name string) string {
	if s.dir == "" {
		return ""
	}
	return filepath.Join(s.dir, name)
}

// savedSum covers the name too, so that one view's file can't pass for another's.
func savedSum(name string, body []byte) title.Hash {
	return title.Sum(slices.Concat([]byte(name), body))
}

// save replaces a file in the spool, if there is one, so that a power cut leaves the old or the new.
func (s *spool) save(name string, value any) error {
	if s.dir == "" {
		return nil
	}
	body, err := wire.CBOR.Marshal(value)
	if err != nil {
		return err
	}
	sum := savedSum(name, body)
	return s.write(s.path(name), slices.Concat([]byte(savedHeader), sum[:], body), 0o600)
}

// leaveRoom frees the disk for the keys or the revocations, which their own packages write.
func (s *spool) leaveRoom() {
	_ = s.tryRoom() // The write that follows reports its own failure.
}

func (s *spool) tryRoom() error {
	const name, enough = "room", 1 << 20 // some ten thousand revocations, twice
	if s.dir == "" {
		return nil
	}
	err := s.keep(name, make([]byte, enough))
	_ = os.Remove(s.path(name))
	return err
}

// keep is save for a file that matters more than chunks do.
func (s *spool) keep(name string, value any) error {
	return s.overChunks(func() error { return s.save(name, value) })
}

// overChunks tries a write again for as long as the disk is full and a chunk can be given up, since chunks can
// be fetched again. The caller doesn't hold the lock, and nor does the write.
func (s *spool) overChunks(write func() error) error {
	err := write()
	for isFull(err) && s.makeWay() {
		err = write()
	}
	return err
}

func isFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

func (s *spool) load(name string, value any) error {
	path := s.path(name)
	b, err := durable.ReadFile(path, mostSavedBytes)
	if err != nil {
		return err
	}
	const hashBytes = len(title.Hash{})
	b, known := bytes.CutPrefix(b, []byte(savedHeader))
	if !known || len(b) < hashBytes || title.Hash(b) != savedSum(name, b[hashBytes:]) {
		return fmt.Errorf("%s is damaged, or from a later release", path)
	}
	return wire.CBOR.Unmarshal(b[hashBytes:], value)
}

func (s *spool) discard(name string) {
	if s.dir == "" {
		return
	}
	err := os.Remove(s.path(name))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("can't delete a view from the spool", "error", err)
	}
}
