package publish

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

// A witness holds a title's files to one state, from the first look at each until the commit. So the bytes that are
// checked, hashed, cut and sent are the same bytes. Look at a file before reading it, and trust nothing that was
// made of it until check has passed.
type witness struct {
	mu    sync.Mutex
	first map[string]fileState
}

// fileState is zero for a file that is not there. The time of its last change can't be set back, so no edit keeps it.
type fileState struct {
	size, modified, changed int64
}

func newWitness() *witness { return &witness{first: map[string]fileState{}} }

var errChanged = errors.New("changed while it was being published: run the command again once it is complete")

// look notes a file's state, or fails if that is not the one noted before.
func (w *witness) look(path string) error {
	var stat unix.Stat_t
	var now fileState
	err := unix.Stat(path, &stat)
	if err == nil {
		now = fileState{size: stat.Size, modified: stat.Mtim.Nano(), changed: stat.Ctim.Nano()}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s: %w", path, err)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if first, seen := w.first[path]; seen && first != now {
		return fmt.Errorf("%s %w", path, errChanged)
	}
	w.first[path] = now
	return nil
}

// check looks at every file again.
func (w *witness) check() error {
	for _, path := range slices.Sorted(maps.Keys(w.states())) {
		if err := w.look(path); err != nil {
			return err
		}
	}
	return nil
}

// explain gives a change of the files, if there was one, in place of the error that it probably caused.
func (w *witness) explain(err error) error {
	if changed := w.check(); changed != nil {
		return changed
	}
	return err
}

func (w *witness) states() map[string]fileState {
	w.mu.Lock()
	defer w.mu.Unlock()
	return maps.Clone(w.first)
}
