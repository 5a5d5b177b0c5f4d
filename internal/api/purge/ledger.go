// Package purge remembers which versions have been purged, for as long as a pass for one may be shown.
//
// A server that has heard of a purge honours no pass for that version again, with or without the origin. So a
// ledger only grows, by anybody's word, until its entries are too old to matter.
package purge

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/base/diskcall"
	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/media/chunk"
)

// ageEvery is how often old entries are dropped, and the ages of the others are saved.
const ageEvery = time.Hour

// A Cursor says how much of one ledger a reader has had. The zero one has had nothing.
type Cursor struct {
	// Ledger is drawn each time that one is opened.
	Ledger, Heard uint64
}

// A Ledger is the purges that one server has heard of. It is safe for concurrent use, and never waits for its disk.
type Ledger struct {
	path       string
	saver      *durable.Saver
	sparePath  string
	spareSaver *durable.Saver

	mu sync.RWMutex
	// saved is how much the file has.
	saved Cursor
	// entries are in the order heard.
	entries []entry
	eras    map[chunk.TrackID]uint32
	end     Cursor
	grown   chan struct{}
	isLost  bool
	lineage string
}

// savedLedger is the file.
type savedLedger struct {
	Lineage string
	Purges  []originapi.Purge
}

type entry struct {
	track chunk.TrackID
	era   uint32
	// at is read only on the monotonic clock.
	at     time.Time
	number uint64
}

// Open recalls the ledger at path. With an empty one it saves nothing.
func Open(path string, log *slog.Logger) *Ledger {
	l := &Ledger{path: path, eras: map[chunk.TrackID]uint32{}, end: Cursor{Ledger: rand.Uint64()}, grown: make(chan struct{})}
	l.saver = durable.NewSaver(l.save, func(err error) { log.Warn("the purged versions can't be saved yet", "error", err) })
	var saved savedLedger
	packed, err := diskcall.ReadRequired(path)
	if err == nil {
		err = fleetapi.Unpack(packed, &saved)
	}
	switch {
	case err == nil:
		l.lineage = saved.Lineage
		l.add(saved.Purges)
	case !errors.Is(err, fs.ErrNotExist):
		log.Warn("the purged versions are lost, so no pass counts until the origin is reached", "file", path, "error", err)
		l.isLost = true
	}
	l.saved = l.end
	l.openSpare(log)
	return l
}

// Hear takes some purges. A source's first call must have all that it knows, even if that is none.
func (l *Ledger) Hear(purges ...originapi.Purge) {
	l.mu.Lock()
	defer l.mu.Unlock()
	before := l.end
	l.add(purges)
	if l.end == before && !l.isLost {
		return
	}
	l.isLost = false
	l.saver.Changed()
	l.spareSaver.Changed()
	close(l.grown)
	l.grown = make(chan struct{})
}

// Follow comes before a source's first purges, and forgets those of any other lineage. A cluster that is founded on
// nothing numbers its versions from 1 again, so their tracks may have the IDs of purged ones. An empty lineage says nothing.
func (l *Ledger) Follow(lineage string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if lineage == "" || lineage == l.lineage {
		return
	}
	if len(l.entries) > 0 {
		l.saver.Changed()
	}
	if l.lineage != "" {
		l.entries = nil
		clear(l.eras)
	}
	l.lineage = lineage
}

func (l *Ledger) add(purges []originapi.Purge) {
	for _, p := range purges {
		age := time.Duration(p.Age) * time.Second
		if age >= originapi.PurgeLife || l.voids(p.Track, p.Era) {
			continue
		}
		l.end.Heard++
		l.eras[p.Track] = p.Era
		l.entries = append(l.entries, entry{track: p.Track, era: p.Era, at: time.Now().Add(-age), number: l.end.Heard})
	}
}

// IsLost reports a ledger whose file was damaged, and that has heard nothing since.
func (l *Ledger) IsLost() bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.isLost
}

// Voids reports whether a purge has ended what the origin allowed, in some era, of the version with a first track.
func (l *Ledger) Voids(first chunk.TrackID, era uint32) bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.voids(first, era)
}

func (l *Ledger) voids(first chunk.TrackID, era uint32) bool {
	purgedIn, isPurged := l.eras[first]
	return isPurged && era <= purgedIn
}

// After gives what a reader lacks, and its next cursor.
func (l *Ledger) After(had Cursor) (purges []originapi.Purge, next Cursor) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for _, e := range slices.Backward(l.entries) {
		if had.Ledger == l.end.Ledger && e.number <= had.Heard {
			break
		}
		purges = append(purges, originapi.Purge{Track: e.track, Era: e.era, Age: uint32(time.Since(e.at) / time.Second)})
	}
	return purges, l.end
}

// Grown gives a channel that is closed at the next new purge.
func (l *Ledger) Grown() <-chan struct{} {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.grown
}

// Run keeps the file up with the ledger, and drops old entries, until ctx ends.
func (l *Ledger) Run(ctx context.Context) {
	var saving sync.WaitGroup
	saving.Go(func() { l.saver.Run(ctx) })
	saving.Go(func() { l.spareSaver.Run(ctx) })
	for pause.For(ctx, ageEvery) {
		l.dropOld()
	}
	saving.Wait()
	l.spareSaver.Run(ctx) // The file's last save may have ended the need for it.
}

func (l *Ledger) dropOld() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.entries) == 0 {
		return
	}
	l.entries = slices.DeleteFunc(l.entries, func(e entry) bool { return time.Since(e.at) >= originapi.PurgeLife })
	clear(l.eras)
	for _, e := range l.entries {
		l.eras[e.track] = max(l.eras[e.track], e.era)
	}
	l.saver.Changed()
}

// pack gives the file's content, and how much that has.
func (l *Ledger) pack() ([]byte, Cursor, error) {
	l.mu.RLock()
	lineage := l.lineage
	l.mu.RUnlock()
	all, end := l.After(Cursor{})
	packed, err := fleetapi.Pack(savedLedger{Lineage: lineage, Purges: all})
	return packed, end, err
}

func (l *Ledger) hasSaved(end Cursor) bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.saved.Heard >= end.Heard
}

func (l *Ledger) save() error {
	if l.path == "" {
		return nil
	}
	packed, end, err := l.pack()
	if err != nil {
		return err
	}
	err = durable.WriteFile(l.path, packed, 0o600)
	if err != nil && !l.hasSaved(end) { // A full disk takes an empty file, which the next start finds lost and not merely short.
		return errors.Join(err, durable.WriteUnsynced(l.path, nil))
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.saved = end
	l.spareSaver.Changed()
	return err
}
