package seat

import (
	"net/http"
	"sync"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/tablet/internal/spool"
)

// Folder is the one in the spool that has the passengers' seats. Each file's name begins with its seat's stem and a dot.
const Folder = "seats"

// ErrLeft is the answer to a change that came as its seat was forgotten.
var ErrLeft = wire.Errorf(http.StatusGone, "this seat has been given up")

// files are one seat's in the spool. Those of the tablet's own seat have no prefix.
type files struct {
	spool  *spool.Store
	prefix string
	// writing is shared by the saves, so that none begins once the seat has ended.
	writing sync.RWMutex
	ended   bool
}

func (f *files) keep(name string, value any) error {
	f.writing.RLock()
	defer f.writing.RUnlock()
	if f.ended {
		return ErrLeft
	}
	return f.spool.Keep(f.prefix+name, value)
}

func (f *files) load(name string, value any) error { return f.spool.Load(f.prefix+name, value) }

func (f *files) recall(name string, value any, consequence string) bool {
	return f.spool.Recall(f.prefix+name, value, consequence)
}

func (f *files) discard(name string) { f.spool.Discard(f.prefix + name) }

// list gives those that have a suffix, oldest first.
func (f *files) list(suffix string) ([]spool.File, error) {
	return f.spool.ListUnder(f.prefix, suffix)
}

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
