// Package tablet plays titles from roadside access points.
package tablet

import (
	"context"
	"errors"
)

// Shared holds what the tablets of one process have in common.
type Shared struct{}

// NewShared returns an empty Shared.
func NewShared() *Shared { return &Shared{} }

// Tablet fetches and holds chunks for its views.
type Tablet struct{ cfg Config }

// New checks the configuration. The tablet does nothing until Run is called.
func New(cfg Config) (*Tablet, error) { return &Tablet{cfg}, nil }

// Run follows the Locator until ctx ends, then ends all views and waits for their transfers.
func (t *Tablet) Run(ctx context.Context) error { <-ctx.Done(); return nil }

// Start says what to play.
type Start struct {
	Title string
	// First is the chunk to begin with. Label is passed on to the Observer.
	First, Label int32
}

// View is one playback of one version of a title.
type View struct{}

// Open begins a view now. It keeps trying to reach the origin until ctx ends.
func (t *Tablet) Open(ctx context.Context, start Start) (*View, error) {
	return nil, errors.ErrUnsupported
}

// Chunk waits for a verified chunk of the title's first track, and moves the playhead to it.
func (v *View) Chunk(ctx context.Context, index int32) ([]byte, error) {
	return nil, errors.ErrUnsupported
}

// Close ends the view.
func (v *View) Close() {}
