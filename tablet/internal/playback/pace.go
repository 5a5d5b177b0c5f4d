package playback

import (
	"context"
	"errors"

	"velmora.example/roadside.git/internal/fetch"
)

// Pace says how long a feed's player may be kept waiting. The zero pace is that of a caller of Play,
// which keeps the view's clock and has no time limit.
type Pace struct {
	Hold, Patience float64
	// Skips marks a player that takes a failure for a chunk to leave out.
	Skips bool
	// Counted marks a chunk that the last tablet counted, for this same answer.
	Counted bool
	// Only is the rung that the chunk must be in, or nil.
	Only *fetch.Part
	// Memory, if set, must have room for the chunk before that is read.
	Memory Memory
}

// A Memory is a request's part of that for chunks. Room that it has already is enough for a chunk that fits in it.
type Memory interface {
	TryRoom(size int64) bool
	AwaitRoom(ctx context.Context, size int64) error
	LeaveRoom()
}

// IsHLSPlayer reports any player but a caller of the Go API.
func (p Pace) IsHLSPlayer() bool { return p.Patience > 0 }

// ErrOtherRung means that a chunk is not to be had in the only rung that will do.
var ErrOtherRung = errors.New("the chunk was begun in another rung")
