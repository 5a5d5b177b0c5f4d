// Package seat is the session of one passenger: the views that its players know by their URLs, its bookmarks and
// languages, and its age limit. With a spool, they outlast a restart. A tablet has one seat.
package seat

import (
	"context"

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

// Config is what a seat needs. All but the first three are the tablet's, and may be shared with other seats.
type Config struct {
	// Number is the seat's for the engine.
	Number playback.Seat
	// AgeLimit is the seat's own, or nil.
	AgeLimit *int
	// Spool has the seat's files.
	Spool *spool.Store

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
	// AgeLimit is its own, or nil. The central one holds too.
	AgeLimit  *int
	Views     *Views
	Bookmarks *Bookmarks
}

// New gives a seat that remembers nothing before restore.
func New(cfg Config) *Seat {
	return &Seat{AgeLimit: cfg.AgeLimit, Views: &Views{cfg: cfg}, Bookmarks: newBookmarks(cfg.Spool)}
}

// Restore takes up the views and bookmarks in the spool.
func (s *Seat) Restore() error {
	s.Bookmarks.recall()
	return s.Views.recall()
}

// Start tries again each save of the bookmarks that fails.
func (s *Seat) Start(tasks *task.Group) { tasks.Spawn(func() { s.Bookmarks.saver.Run(tasks.Life) }) }

// A View is a view that a player knows by its URL.
type View struct {
	playback.View
	// Verbatim marks a view whose playlists are not respelled.
	Verbatim bool
	bodies   *bodies
}
