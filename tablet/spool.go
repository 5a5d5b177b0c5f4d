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
	"sync"
	"syscall"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/diskcall"
	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/media/title"
)

// A saved file, in the spool, is savedHeader, a savedSum, and a value in CBOR. The header
// ends with the format's version.
const (
	savedHeader = "RSTB\x00\x01"
	// mostSavedBytes is more than any manifest takes.
	mostSavedBytes = 256 << 20
	// fileWriteWait covers a file's two syncs.
	fileWriteWait, fileReadWait = 10 * time.Second, 5 * time.Second
	mostFileCalls               = 16
)

// A spool is the folder of small files that a tablet keeps across restarts. Without a folder it saves nothing.
type spool struct {
	dir string
	// write replaces a file.
	write func(path string, b []byte, mode fs.FileMode) error
	// makeWay deletes a chunk from the disk, and reports false if there is none.
	makeWay       func() bool
	reads, writes *diskcall.Guard
	// crowded is held by the save for which chunks are being given up.
	crowded sync.Mutex
}

func newSpool(dir string, makeWay func() bool) spool {
	return spool{
		dir: dir, write: durable.WriteFile, makeWay: makeWay,
		reads:  diskcall.NewGuard(fileReadWait, mostFileCalls),
		writes: diskcall.NewGuard(fileWriteWait, mostFileCalls),
	}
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
// A save that fails may yet take effect, but never after a later one.
func (s *spool) save(name string, value any) error {
	if s.dir == "" {
		return nil
	}
	body, err := wire.CBOR.Marshal(value)
	if err != nil {
		return err
	}
	sum := savedSum(name, body)
	content := slices.Concat([]byte(savedHeader), sum[:], body)
	return s.writes.Do(name, func() error { return s.write(s.path(name), content, 0o600) })
}

// leaveRoomFor frees the disk for the keys or the list of what is withheld, which their own packages write.
func (s *spool) leaveRoomFor(bytes int) {
	_ = s.tryRoomFor(bytes) // The write that follows reports its own failure.
}

func (s *spool) tryRoom() error { return s.tryRoomFor(0) }

func (s *spool) tryRoomFor(bytes int) error {
	const name, least = "room", 1 << 20
	if s.dir == "" {
		return nil
	}
	err := s.keep(name, make([]byte, max(bytes, least)))
	_ = s.remove(name) // The next try replaces it.
	return err
}

// keep is save for a file that matters more than chunks do, since those can be fetched again. It tries again for as
// long as the disk is full and one can be given up. The caller doesn't hold the tablet's lock.
func (s *spool) keep(name string, value any) error {
	err := s.save(name, value)
	if !isFull(err) {
		return err
	}
	s.crowded.Lock()
	defer s.crowded.Unlock()
	err = s.save(name, value) // Another save may have made room for both.
	for isFull(err) && s.makeWay() {
		err = s.save(name, value)
	}
	return err
}

func isFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

func isHung(err error) bool { return errors.Is(err, diskcall.ErrHung) }

// awaitLoad is load for a file that the tablet can't start without. It waits for as long as the disk hangs.
func (s *spool) awaitLoad(name string, value any) error {
	err := s.load(name, value)
	if isHung(err) {
		slog.Warn("the tablet can't start until it has read a file", "file", s.path(name), "error", err)
	}
	for isHung(err) {
		time.Sleep(time.Second)
		err = s.load(name, value)
	}
	return err
}

func (s *spool) load(name string, value any) error {
	path := s.path(name)
	b, err := diskcall.Get(s.reads, name, func() ([]byte, error) { return durable.ReadFile(path, mostSavedBytes) }, nil)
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

// remove succeeds if the file is gone.
func (s *spool) remove(name string) error {
	return s.writes.Do(name, func() error { return removeFile(s.path(name)) })
}

// discard deletes a file now or, if the disk hangs, once it answers.
func (s *spool) discard(name string) {
	if s.dir == "" {
		return
	}
	s.writes.Insist(name, func() { discardFile(s.path(name)) })
}

func removeFile(path string) error {
	err := os.Remove(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func discardFile(path string) {
	err := removeFile(path)
	if err != nil {
		slog.Warn("can't delete a file from the spool", "error", err)
	}
}

// inBackground begins a save, so that its syncs overlap another's. wait gives its result, as often as it is called.
func inBackground(save func() error) (wait func() error) {
	var err error
	var saving sync.WaitGroup
	saving.Go(func() { err = save() })
	return func() error {
		saving.Wait()
		return err
	}
}
