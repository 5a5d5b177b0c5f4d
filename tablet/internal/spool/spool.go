// Package spool is the one store of the small files that a tablet remembers across restarts. It checks each file, bounds
// each wait for the disk, and makes room on a full one. No other part of the tablet writes such a file.
package spool

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/diskcall"
	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/media/title"
)

// A saved file, in the spool, is Header, a savedSum, and a value in CBOR. The header
// ends with the format's version.
const (
	Header = "RSTB\x00\x01"
	// mostSavedBytes is more than any manifest takes.
	mostSavedBytes = 256 << 20
	// fileWriteWait covers a file's two syncs.
	fileWriteWait, fileReadWait = 10 * time.Second, 5 * time.Second
	// mostFileCalls lets each seat of a full bus save its view and its bookmarks at once, beside the tablet's own files.
	// A disk takes overlapping syncs in about the time of one.
	mostFileCalls = 128
)

// A Store is the folder of small files that a tablet keeps across restarts. Without a folder it saves nothing.
type Store struct {
	dir string
	// WriteFile replaces a file.
	WriteFile     func(path string, b []byte, mode fs.FileMode) error
	makeWay       func() bool
	reads, writes *diskcall.Guard
	// crowded is held by the save for which chunks are being given up.
	crowded sync.Mutex
	// unwritable is set if the last view, or the viewing time, could not be saved.
	unwritable atomic.Bool
}

// New does not touch the disk. makeWay deletes a chunk from it, and reports false if there is none.
func New(dir string, makeWay func() bool) *Store {
	return &Store{
		dir: dir, WriteFile: durable.WriteFile, makeWay: makeWay,
		reads:  diskcall.NewGuard(fileReadWait, mostFileCalls),
		writes: diskcall.NewGuard(fileWriteWait, mostFileCalls),
	}
}

// Path is empty if there is no folder.
func (s *Store) Path(name string) string {
	if s.dir == "" {
		return ""
	}
	return filepath.Join(s.dir, name)
}

// savedSum covers the name too, so that one view's file can't pass for another's.
func savedSum(name string, body []byte) title.Hash {
	return title.Sum(slices.Concat([]byte(name), body))
}

// Save replaces a file in the spool, if there is one, so that a power cut leaves the old or the new.
// A save that fails may yet take effect, but never after a later one.
func (s *Store) Save(name string, value any) error {
	if s.dir == "" {
		return nil
	}
	body, err := wire.CBOR.Marshal(value)
	if err != nil {
		return err
	}
	sum := savedSum(name, body)
	content := slices.Concat([]byte(Header), sum[:], body)
	return s.writes.Do(name, func() error { return s.WriteFile(s.Path(name), content, 0o600) })
}

// LeaveRoomFor frees the disk for the keys or the list of what is withheld, which their own packages write.
func (s *Store) LeaveRoomFor(bytes int) {
	_ = s.tryRoomFor(bytes) // The write that follows reports its own failure.
}

// HoldRoom takes up so many bytes with a file that says nothing, until that is removed.
func (s *Store) HoldRoom(name string, size int) error {
	if s.dir == "" {
		return nil
	}
	return s.writes.Do(name, func() error {
		if held, err := os.Stat(s.Path(name)); err == nil && held.Size() == int64(size) {
			return nil
		}
		filler := make([]byte, size)
		_, _ = rand.Read(filler) // It never fails. Zeros would hold no room on a disk that compresses.
		return durable.WriteUnsynced(s.Path(name), filler)
	})
}

// TryRoom writes a file and deletes it, to see whether the disk takes one.
func (s *Store) TryRoom() error { return s.tryRoomFor(0) }

func (s *Store) tryRoomFor(bytes int) error {
	const name, least = "room", 1 << 20
	if s.dir == "" {
		return nil
	}
	err := s.Keep(name, make([]byte, max(bytes, least)))
	_ = s.Remove(name) // The next try replaces it.
	return err
}

// Keep is save for a file that matters more than chunks do, since those can be fetched again. It tries again for as
// long as the disk is full and one can be given up. So the caller holds no lock that makeWay takes.
func (s *Store) Keep(name string, value any) error {
	err := s.Save(name, value)
	if !IsFull(err) {
		return err
	}
	s.crowded.Lock()
	defer s.crowded.Unlock()
	err = s.Save(name, value) // Another save may have made room for both.
	for IsFull(err) && s.makeWay() {
		err = s.Save(name, value)
	}
	return err
}

// IsFull reports the error of a disk that has no room.
func IsFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// IsHung reports the error of a disk that has not answered in time.
func IsHung(err error) bool { return errors.Is(err, diskcall.ErrHung) }

// AwaitLoad is load for a file that the tablet can't start without. It waits for as long as the disk hangs.
func (s *Store) AwaitLoad(name string, value any) error {
	err := s.Load(name, value)
	if IsHung(err) {
		slog.Warn("the tablet can't start until it has read a file", "file", s.Path(name), "error", err)
	}
	for IsHung(err) {
		time.Sleep(time.Second)
		err = s.Load(name, value)
	}
	return err
}

// Load gives fs.ErrNotExist for a file that was never saved.
func (s *Store) Load(name string, value any) error {
	if s.dir == "" {
		return fs.ErrNotExist
	}
	path := s.Path(name)
	b, err := diskcall.Get(s.reads, name, func() ([]byte, error) { return durable.ReadFile(path, mostSavedBytes) }, nil)
	if err != nil {
		return err
	}
	const hashBytes = len(title.Hash{})
	b, known := bytes.CutPrefix(b, []byte(Header))
	if !known || len(b) < hashBytes || title.Hash(b) != savedSum(name, b[hashBytes:]) {
		return fmt.Errorf("%s %w", path, ErrDamaged)
	}
	err = wire.CBOR.Unmarshal(b[hashBytes:], value)
	if err != nil {
		return fmt.Errorf("%s %w: %w", path, ErrDamaged, err)
	}
	return nil
}

// ErrDamaged marks a file that was read, and is of no use.
var ErrDamaged = errors.New("is damaged, or from a later release")

// IsLost reports the error of a file that is absent or damaged. After any other, it may yet be read.
func IsLost(err error) bool { return errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrDamaged) }

// Remove succeeds if the file is gone.
func (s *Store) Remove(name string) error {
	return s.writes.Do(name, func() error { return RemoveFile(s.Path(name)) })
}

// Discard deletes a file now or, if the disk hangs, once it answers.
func (s *Store) Discard(name string) {
	if s.dir == "" {
		return
	}
	s.writes.Insist(name, func() { DiscardFile(s.Path(name)) })
}

// RemoveFile succeeds if the file is gone. Nothing bounds its wait.
func RemoveFile(path string) error {
	err := os.Remove(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// DiscardFile is RemoveFile for a caller that can do nothing about a failure.
func DiscardFile(path string) {
	err := RemoveFile(path)
	if err != nil {
		slog.Warn("can't delete a file from the spool", "error", err)
	}
}

// File is a file in the spool, by its name without the suffix.
type File struct {
	Stem string
	fs.FileInfo
}

// List gives the files that have a suffix, oldest first.
func (s *Store) List(suffix string) ([]File, error) { return s.ListUnder("", suffix) }

// ListUnder is List for the files whose names begin with a prefix, which may lead into a folder. Their stems leave that out.
func (s *Store) ListUnder(prefix, suffix string) (files []File, err error) {
	if s.dir == "" {
		return nil, nil
	}
	folder, prefix := filepath.Split(prefix)
	entries, err := os.ReadDir(filepath.Join(s.dir, folder))
	if folder != "" && errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		stem, begins := strings.CutPrefix(entry.Name(), prefix)
		stem, ends := strings.CutSuffix(stem, suffix)
		if !begins || !ends {
			continue
		}
		info, unreadable := entry.Info()
		if unreadable == nil {
			files = append(files, File{stem, info})
		}
	}
	slices.SortFunc(files, func(a, b File) int { return a.ModTime().Compare(b.ModTime()) })
	return files, err
}

// Names lists a folder in the spool, which may be absent. Unlike List, it leaves out no file whose details the disk refuses.
func (s *Store) Names(folder string) (names []string, err error) {
	if s.dir == "" {
		return nil, nil
	}
	entries, err := os.ReadDir(s.Path(folder))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names, err
}

// ErrUnavailable marks a failure for which the spool's disk is to blame.
var ErrUnavailable = errors.New("the spool can't take it")

// Recall loads a file that the tablet can start without, and reports whether it has. If the file is there but of no
// use, it logs the consequence.
func (s *Store) Recall(name string, value any, consequence string) bool {
	err := s.Load(name, value)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn(consequence, "error", err)
	}
	return err == nil
}

// Create makes the folder, if there is to be one.
func (s *Store) Create() error {
	if s.dir == "" {
		return nil
	}
	return durable.MakeDirUnsynced(s.dir)
}

// MakeFolder makes one in the spool, if that lacks it, so that it outlasts a power cut.
func (s *Store) MakeFolder(name string) error {
	if s.dir == "" {
		return nil
	}
	return s.writes.Do(name, func() error {
		if durable.HasAny(s.dir, name) {
			return nil
		}
		return durable.MakeDir(s.Path(name))
	})
}

// SyncFolder makes the deletions in such a folder outlast a power cut.
func (s *Store) SyncFolder(name string) error {
	err := s.writes.Do(name, func() error { return durable.SyncDir(s.Path(name)) })
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// Folder is empty for a store that saves nothing.
func (s *Store) Folder() string { return s.dir }

// AwaitWrites returns once no write hangs.
func (s *Store) AwaitWrites() { s.writes.Wait() }

// NoteSaved takes the outcome of a save without which no film plays.
func (s *Store) NoteSaved(err error) { s.unwritable.Store(err != nil) }

// IsUnwritable reports that the last such save has failed.
func (s *Store) IsUnwritable() bool { return s.unwritable.Load() }
