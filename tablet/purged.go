package tablet

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/media/title"
)

const (
	purgesFile = "purged"
	// mostPurges is far more than the views that a tablet remembers.
	mostPurges = 1024
)

var errPurged = fmt.Errorf("%w: the title has been purged", errRefused)

// purges has the versions that a look-up has shown to be purged. No view of one is given a chunk, even if that is held.
type purges struct {
	spool *spool
	saver *durable.Saver
	// saving is held for a save, and changing for a change.
	saving, changing sync.Mutex
	// known goes by the title's spelling. It is replaced, and never changed.
	known atomic.Pointer[map[string]purgeWord]
	// lastShown is never nil.
	lastShown atomic.Pointer[shownPurge]
}

// A purgeWord is what the origin has said of a title: its last purged version, and when that was said.
type purgeWord struct {
	Version uint64 `cbor:"1,keyasint"`
	At      int64  `cbor:"2,keyasint"`
	Era     uint32 `cbor:"3,keyasint"`
	// Revived has the versions up to that one which have been live since, by their manifests. A restore or a new
	// cluster uses the numbers again.
	Revived map[title.Hash]uint64 `cbor:"4,keyasint,omitempty"`
	// LostBefore is an era in which the title had no version left but those in Revived. A restore has lost any other
	// of an earlier era, whatever its number, and the purge covers those too.
	LostBefore uint32 `cbor:"5,keyasint,omitempty"`
}

func (p *purges) recall(s *spool) {
	p.spool = s
	p.lastShown.Store(new(shownPurge))
	p.saver = durable.NewSaver(p.save, func(err error) { slog.Warn("a purge can't be saved yet", "error", err) })
	known := map[string]purgeWord{}
	maps.Copy(known, recallWord[map[string]purgeWord](s, purgesFile))
	p.known.Store(&known)
}

func (p *purges) save() error {
	p.saving.Lock()
	defer p.saving.Unlock()
	return p.spool.keepTwins(purgesFile, *p.known.Load())
}

func (p *purges) covers(e *edition, bundle *trust.Bundle) bool {
	word, isKnown := (*p.known.Load())[title.Spelling(e.Name)]
	_, isRevived := word.Revived[e.digest]
	if !isKnown || isRevived {
		return false
	}
	if e.Version <= word.Version {
		return true
	}
	return word.LostBefore != 0 && e.isFromBefore(word.LostBefore, bundle)
}

func (e *edition) isFromBefore(era uint32, bundle *trust.Bundle) bool {
	begun, err := e.pass().Verify(bundle.WithRetired())
	return err == nil && begun.Era < era
}

// showsWholePurge reports a purge, new to the word or to the era, that has left no version but the one which the look-up names.
func (l signedLookup) showsWholePurge(w purgeWord) bool {
	if l.State == originapi.Unknown {
		return l.LastPurged() > w.Version || l.PurgedInEra
	}
	return l.State == originapi.Live && l.Version == l.Oldest && (l.LastPurged() > w.Version || l.PurgedInEra)
}

// after gives the word with a look-up taken in, and reports whether that has changed it.
func (w purgeWord) after(l signedLookup, isOvertaken bool) (next purgeWord, isChanged bool) {
	lastPurged := l.LastPurged()
	next = purgeWord{max(w.Version, lastPurged), l.At, l.Era, map[title.Hash]uint64{}, w.LostBefore}
	if l.Era > trust.FirstEra && l.showsWholePurge(w) {
		next.LostBefore = max(w.LostBefore, l.Era)
	}
	for manifest, version := range w.Revived {
		if version > lastPurged && next.LostBefore == w.LostBefore {
			next.Revived[manifest] = version
		}
	}
	isLater := l.At > w.At || l.Era > w.Era || l.At == w.At && !l.isLeased
	mayBeCovered := l.Version <= w.Version || next.LostBefore != 0
	if l.State == originapi.Live && mayBeCovered && isLater && !isOvertaken {
		next.Revived[l.Manifest] = l.Version
	}
	return next, next.Version != w.Version || next.LostBefore != w.LostBefore || !maps.Equal(next.Revived, w.Revived)
}

// take reports whether a look-up has changed anything.
func (p *purges) take(l signedLookup, askedAfter *shownPurge) bool {
	p.changing.Lock()
	defer p.changing.Unlock()
	known, name := *p.known.Load(), title.Spelling(l.Name)
	word, isChanged := known[name].after(l, isOvertaken(l.Lookup, askedAfter))
	p.lastShown.Store(p.lastShown.Load().followedBy(l.Lookup))
	if !isChanged {
		return false
	}
	known = maps.Clone(known)
	delete(known, name)
	if len(known) >= mostPurges {
		byAge := func(a, b string) int { return cmp.Compare(known[a].At, known[b].At) }
		delete(known, slices.MinFunc(slices.Collect(maps.Keys(known)), byAge))
	}
	known[name] = word
	p.known.Store(&known)
	return true
}

// notePurge takes in any look-up, with what had last been shown when it was asked for. The caller doesn't hold the lock.
func (t *Tablet) notePurge(l signedLookup, askedAfter *shownPurge) {
	if !t.purges.take(l, askedAfter) {
		return
	}
	t.mu.Lock()
	for _, s := range t.streams {
		s.view.changed.raise()
	}
	t.mu.Unlock()
	if l.State == originapi.Live || t.purges.save() != nil { // No view waits for the disk to begin.
		t.purges.saver.Changed()
	}
}

func (v *View) isPurged() bool { return v.tablet.purges.covers(v.edition, v.tablet.cfg.Bundle) }

// askIfPurged follows the origin's refusal of a chunk, which names no cause. The caller doesn't hold the lock.
func (v *View) askIfPurged(ctx context.Context, refusal error) {
	t, status := v.tablet, wire.Status(refusal)
	if status != http.StatusNotFound && status != http.StatusGone || v.isPurged() {
		return
	}
	_, _ = t.lookUpBy(ctx, t.origin, t.newQuestion(v.edition.Name)) // The next refusal asks again.
}

// barred gives an error for a request that gets no chunk, whether or not that is held.
func (f *feed) barred(r *request) error {
	if f.view.isPurged() {
		return errPurged
	}
	if f.view.tablet.ban.holds.Load() {
		return errRevoked
	}
	return f.pastGap(r)
}
