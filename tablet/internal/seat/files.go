package seat

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"velmora.example/roadside.git/tablet/internal/spool"
)

// Folder is the one in the spool that has the passengers' seats. Each file's name begins with its seat's stem and a dot.
const Folder = "seats"

// ErrLeft is the answer to a change that came as its seat was forgotten.
var ErrLeft = errors.New("this seat has been given up")

// files are one seat's in the spool. Those of the tablet's own seat have no prefix.
type files struct {
	spool  *spool.Store
	prefix string
	// found are the names that were in its folder at the start.
	found []string
	// writing is shared by the saves, so that none begins once the seat has ended.
	writing sync.RWMutex
	ended   bool

	// mu guards doomed, which are the files of views that an age limit has ended, until they are known to be gone.
	mu     sync.Mutex
	doomed []string
}

func (f *files) keep(name string, value any) error {
	f.writing.RLock()
	defer f.writing.RUnlock()
	if f.ended {
		return ErrLeft
	}
	return blameDisk(f.spool.Keep(f.prefix+name, value))
}

// blameDisk takes nil too.
func blameDisk(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", spool.ErrUnavailable, err)
}

func (f *files) makeFolder() error {
	if f.prefix == "" {
		return nil
	}
	return blameDisk(f.spool.MakeFolder(Folder))
}

func (f *files) load(name string, value any) error {
	return blameDisk(f.spool.Load(f.prefix+name, value))
}

// recall fails only for a file that may yet be read. For one that is damaged it logs the consequence.
func (f *files) recall(name string, value any, consequence string) error {
	err := f.load(name, value)
	if err == nil || !spool.IsLost(err) {
		return err
	}
	if !errors.Is(err, fs.ErrNotExist) {
		slog.Warn(consequence, "error", err)
	}
	return nil
}

// doom has deleteDoomed make sure that a file is gone.
func (f *files) doom(name string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.spool.Folder() != "" {
		f.doomed = append(f.doomed, name)
	}
}

// deleteDoomed leaves it to the next save to sync the folder.
func (f *files) deleteDoomed() (err error) {
	f.mu.Lock()
	doomed := f.doomed
	f.doomed = nil
	f.mu.Unlock()
	left := slices.DeleteFunc(doomed, func(name string) bool {
		failure := f.spool.Remove(f.prefix + name)
		err = cmp.Or(err, failure)
		return failure == nil
	})
	f.mu.Lock()
	defer f.mu.Unlock()
	f.doomed = append(f.doomed, left...)
	return blameDisk(err)
}

func (f *files) discard(name string) { f.spool.Discard(f.prefix + name) }

// list gives those that were found and have a suffix, oldest first. One whose details the disk refuses counts as new and empty.
func (f *files) list(suffix string) ([]spool.File, error) {
	listed, err := f.spool.ListUnder(f.prefix, suffix)
	_, prefix := path.Split(f.prefix)
	for _, name := range f.found {
		stem, begins := strings.CutPrefix(name, prefix)
		stem, ends := strings.CutSuffix(stem, suffix)
		if begins && ends && !slices.ContainsFunc(listed, func(file spool.File) bool { return file.Stem == stem }) {
			listed = append(listed, spool.File{Stem: stem, FileInfo: unknownDetails{}})
		}
	}
	return listed, err
}

// unknownDetails has only what a view needs.
type unknownDetails struct{ fs.FileInfo }

func (unknownDetails) Size() int64        { return 0 }
func (unknownDetails) ModTime() time.Time { return time.Now() }

// end refuses all saves from now on.
func (f *files) end() {
	f.writing.Lock()
	defer f.writing.Unlock()
	f.ended = true
}

func (f *files) hasEnded() bool {
	f.writing.RLock()
	defer f.writing.RUnlock()
	return f.ended
}
