// Package seat has the sessions of passengers: the views that each one's players know by their URLs, its bookmarks and
// languages, and its age limit. With a spool, they outlast a restart. A tablet has a seat of its own, which is never
// forgotten, and on a vehicle's box one for each passenger. journal/seats.md has the reasons.
package seat

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/base/pause"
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
	// OriginsTime is zero until the origin's clock has been heard.
	OriginsTime func() time.Time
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

	// saving guards saved, which is what the spool has of the seat itself, or nil if that is not known.
	saving pause.Lock
	saved  *record
	// isUnread is set while the disk has not given the record, which must then not be replaced.
	isUnread atomic.Bool
	// earlier is the record from before the start, until it is settled whether its passenger had left by then.
	earlier atomic.Pointer[record]
	// wasAsked is set by this run's first request. isAbandoned says that the passenger had left.
	wasAsked, isAbandoned atomic.Bool
	// isUnkept is set by Inherit.
	isUnkept atomic.Bool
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
