package tablet

import (
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/media/title"
)

const (
	purgesFile = "purged"
	// mostPurges is far more than the views that a tablet remembers.
	mostPurges = 1024
)

var errPurged = fmt.Errorf("%w: the title has been purged", errRefused)

// purges has the titles that a look-up has shown to be purged. No view of one is given a chunk, even if that is held.
type purges struct {
	spool *spool
	saver *durable.Saver
	// saving is held for a save, and changing for a change.
	saving, changing sync.Mutex
	// known goes by the title's spelling. It is replaced, and never changed.
	known atomic.Pointer[map[string]purgeWord]
}

// A purgeWord is what the origin has said of a purged title: its last version, and when that was said.
type purgeWord struct {
	Version uint64 `cbor:"1,keyasint"`
	At      int64  `cbor:"2,keyasint"`
	Era     uint32 `cbor:"3,keyasint"`
}

func (p *purges) recall(s *spool) {
	p.spool = s
	p.saver = durable.NewSaver(p.save, func(err error) { slog.Warn("a purge can't be saved yet", "error", err) })
	known := map[string]purgeWord{}
	if s.dir != "" {
		_ = s.load(purgesFile, &known) // The title's next look-up says it again.
	}
	p.known.Store(&known)
}

func (p *purges) save() error {
	p.saving.Lock()
	defer p.saving.Unlock()
	return p.spool.keep(purgesFile, *p.known.Load())
}

func (p *purges) covers(e *edition) bool {
	word, isKnown := (*p.known.Load())[title.Spelling(e.Name)]
	return isKnown && e.Version <= word.Version
}

// take reports whether a look-up has changed anything. A version comes back with a restore, or in a new cluster.
func (p *purges) take(l signedLookup) bool {
	p.changing.Lock()
	defer p.changing.Unlock()
	known, name := *p.known.Load(), title.Spelling(l.Name)
	word, isKnown := known[name]
	isLater := !l.isLeased || l.At > word.At || l.Era > word.Era
	switch {
	case l.State == originapi.Unknown && l.Version > word.Version:
		known = maps.Clone(known)
		if len(known) >= mostPurges {
			byAge := func(a, b string) int { return cmp.Compare(known[a].At, known[b].At) }
			delete(known, slices.MinFunc(slices.Collect(maps.Keys(known)), byAge))
		}
		known[name] = purgeWord{l.Version, l.At, l.Era}
	case l.State == originapi.Live && isKnown && l.Version <= word.Version && isLater:
		known = maps.Clone(known)
		delete(known, name)
	default:
		return false
	}
	p.known.Store(&known)
	return true
}

// notePurge takes in any look-up. The caller doesn't hold the lock.
func (t *Tablet) notePurge(l signedLookup) {
	if !t.purges.take(l) {
		return
	}
	t.mu.Lock()
	for _, s := range t.streams {
		s.view.changed.raise()
	}
	t.mu.Unlock()
	if t.purges.save() != nil {
		t.purges.saver.Changed()
	}
}

// barred gives an error for a request that gets no chunk, whether or not that is held.
func (f *feed) barred(r *request) error {
	if f.view.tablet.purges.covers(f.view.edition) {
		return errPurged
	}
	return f.pastGap(r)
}
