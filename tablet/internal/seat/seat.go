// Package seat has the sessions of passengers: the views that each one's players know by their URLs, its bookmarks and
// languages, and its age limit. With a spool, they outlast a restart. A tablet has a seat of its own, which is never
// forgotten, and on a vehicle's box one for each passenger. journal/seats.md has the reasons.
package seat

import (
	"context"
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/tablet/internal/edition"
	"velmora.example/roadside.git/tablet/internal/meter"
	"velmora.example/roadside.git/tablet/internal/playback"
	"velmora.example/roadside.git/tablet/internal/spool"
	"velmora.example/roadside.git/tablet/internal/task"
	"velmora.example/roadside.git/tablet/internal/withholding"
)

// A Manifests has what a saved view needs of the origin.
type Manifests interface {
	Refetch(ctx context.Context, digest title.Hash, began originapi.Pass) (*edition.Edition, error)
	RestorePass(e *edition.Edition, began originapi.Pass)
}

// Config is what all of a tablet's seats share.
type Config struct {
	// AgeLimit is the operator's, or nil.
	AgeLimit *int

	Tasks     *task.Group
	Spool     *spool.Store
	Bundle    *trust.Bundle
	Engine    playback.Engine
	Editions  *edition.Cache
	Manifests Manifests
	Viewing   *meter.Viewing
	// PermitOf gives the permit of a view from before the start.
	PermitOf func(e *edition.Edition, began originapi.Pass) withholding.Permit
	// Note takes events for a history.
	Note func(history.Event)
}

// A Seat is one passenger's session. Its parts have their own locks, which come before the engine's.
type Seat struct {
	Views     *Views
	Bookmarks *Bookmarks
	// Allowance is for its requests that write to the disk or use a link.
	Allowance *rate.Limiter

	files    *files
	age      *ageLimit
	browsing browsing
	// stop ends its tasks.
	stop func()
	// presence is under the lock of the Seats.
	presence

	// saving guards saved, which is what the spool has of the seat itself.
	saving sync.Mutex
	saved  *record
}

// recordFile is the first of a passenger's files to be written, and the first to be deleted.
const recordFile = "seat"

// A record is what a seat's file has.
type record struct {
	// Key is the hash of the one that its passenger shows.
	Key       title.Hash   `cbor:"1,keyasint"`
	AgeLimit  *int         `cbor:"2,keyasint,omitempty"`
	Addresses []netip.Addr `cbor:"3,keyasint,omitempty"`
	// Taken and Seen are in milliseconds since 1970.
	Taken int64 `cbor:"4,keyasint"`
	Seen  int64 `cbor:"5,keyasint"`
	// Playing says that it had a turn.
	Playing bool `cbor:"6,keyasint,omitempty"`
}

// seenWithin is how far the spool's word for when a passenger was last seen may be behind.
const seenWithin = 10 * time.Minute

func (r *record) isAsGoodAs(now *record) bool {
	return r != nil && len(r.Addresses) == len(now.Addresses) && (len(r.Addresses) == 0 || r.Addresses[0] == now.Addresses[0]) &&
		r.AgeLimit == now.AgeLimit && r.Playing == now.Playing && max(now.Seen-r.Seen, r.Seen-now.Seen) < seenWithin.Milliseconds()
}

// save writes the seat's file if it lacks anything. current is called under the lock, so that the last save has the latest.
func (s *Seat) save(current func() *record) error {
	s.saving.Lock()
	defer s.saving.Unlock()
	now := current()
	if s.saved.isAsGoodAs(now) {
		return nil
	}
	var err error
	if s.saved == nil && s.files.prefix != "" {
		err = s.files.spool.MakeFolder(Folder)
	}
	if err == nil {
		err = s.files.keep(recordFile, now)
	}
	if err != nil {
		return fmt.Errorf("the seat can't be saved: %w: %w", spool.ErrUnavailable, err)
	}
	s.saved = now
	return nil
}

// AgeLimit gives the lower of the seat's own and the operator's, or nil. The central one holds too.
func (s *Seat) AgeLimit() *int { return s.age.get() }

// ChosenAgeLimit gives the seat's own, or nil.
func (s *Seat) ChosenAgeLimit() *int { return s.age.chosen.Load() }

type ageLimit struct {
	operators *int
	chosen    atomic.Pointer[int]
}

func (a *ageLimit) get() *int {
	chosen := a.chosen.Load()
	if chosen == nil || a.operators != nil && *a.operators < *chosen {
		return a.operators
	}
	return chosen
}

// start tries again each save of the bookmarks that fails.
func (s *Seat) start(tasks *task.Group) {
	life, stop := context.WithCancel(tasks.Life)
	s.stop = stop
	tasks.Spawn(func() { s.Bookmarks.saver.Run(life) })
}

// A View is a view that a player knows by its URL.
type View struct {
	playback.View
	// Verbatim marks a view whose playlists are not respelled.
	Verbatim bool
	bodies   *bodies
}
