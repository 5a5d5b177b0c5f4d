// Package playback is what the engine, which fetches chunks, offers to the seats and to the server of HLS. Every call is
// safe for concurrent use, and takes the engine's lock itself.
package playback

import (
	"context"
	"errors"
	"time"

	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/media/display"
	"velmora.example/roadside.git/internal/media/hls"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/tablet/internal/edition"
	"velmora.example/roadside.git/tablet/internal/meter"
	"velmora.example/roadside.git/tablet/internal/withholding"
)

// An Engine begins views, and shares the disk between their manifests and their chunks.
type Engine interface {
	// Open begins a view that fetches nothing until it is asked for a chunk. It fails before a player would time out.
	Open(ctx context.Context, choice Choice) (View, error)
	// Reopen goes on with a view that was only saved.
	Reopen(e *edition.Edition, t Ticket) View
	// Allowed is the most that the tablet holds for views. reserve sets what their manifests take of that.
	Allowed() int64
	Reserve(manifests int64)
	// Foresee has a seat's prospect read, now and from time to time, and the starts in it fetched ahead.
	Foresee(seat Seat, read func() Prospect)
}

// A Seat tells the engine which views are one passenger's. It holds only while the tablet runs. The zero seat is the
// tablet's own, which also has the views of the Go API.
type Seat uint64

// A Choice is a passenger's, of a title.
type Choice struct {
	Seat  Seat
	Title string
	// Label is passed on to the tablet's Observer.
	Label int32
	// AgeLimit is the seat's own, or nil.
	AgeLimit *int
	// Reports marks a player that says what it has shown.
	Reports bool
	// Player is what it has said of itself. In a Ticket, its screen is within the tablet's limits as they were then.
	Player display.Player
}

// A Ticket is what a view has begun by.
type Ticket struct {
	Choice
	Permit withholding.Permit
	// Number is the view's in a history. With 0, it gets the next.
	Number uint64
	// Opening is nil for a view from before a restart.
	Opening *Opening
}

// An Opening is a view's wait for its first chunk, which goes on if the view leaves memory. The engine's lock guards it.
type Opening struct {
	// Lookup is the seconds that the title took to open, and FirstAsked when a chunk was first asked for.
	Lookup, FirstAsked float64
	IsOver             bool
}

// A View is one playback, which stays on the version of the title that it began with.
type View interface {
	Edition() *edition.Edition
	Ticket() Ticket
	// Purged gives an error once its version has been.
	Purged() error
	// Watch gives what counts its viewing time.
	Watch() *meter.Watch
	// Feed gives the feed of one track, or of the rungs of a ladder, largest first.
	Feed(tracks ...int) Feed
	// Preview gives the verified chunk that has a thumbnail or an I-frame. It moves no playhead.
	Preview(ctx context.Context, part title.Part) ([]byte, error)
	// TakeProgress takes a player's own word for where it is.
	TakeProgress(meter.Progress)
	// Gap gives nil for none, and the same pointer for as long as a gap lasts. RestoreGap takes a saved one.
	Gap() *Gap
	RestoreGap(Gap)
	// IsReading reports a view that is fetching for its player.
	IsReading() bool
	Close()
}

// A Gap is the earliest chunk of a view that a player which skips has been refused. It is given nothing later.
type Gap struct {
	Tracks []int
	Index  int32
	Cause  error
}

// ErrPastGap is the refusal of such a later chunk.
var ErrPastGap = errors.New("the film ends at a chunk that can't be had")

// A Feed gives a view's player the chunks of one track, or of a ladder among whose rungs the tablet chooses.
type Feed interface {
	Chunks
	Pacer
	Waiter
}

// A Chunks gives a feed's verified chunks.
type Chunks interface {
	// Tracks has the rungs' positions in the manifest, and Playlist is that of the largest, or nil.
	Tracks() []int
	Playlist() *hls.Playlist
	Len() int
	CheckIndex(index int32) error
	Chunk(fetch.Part) title.Chunk
	Holds(fetch.Part) bool
	// ReadHeld gives nil for a chunk that is not held. It begins no reading ahead.
	ReadHeld(fetch.Part) []byte
	// Take waits for a chunk, and moves the playhead. Its bytes may go to reuse afterwards.
	Take(ctx context.Context, index int32, p Pace) ([]byte, fetch.Part, error)
	Reuse([]byte)
	// CountGiven takes in a chunk that the player is about to be given, provided that the saves under way succeed.
	CountGiven(part fetch.Part, asked *meter.Standpoint, saves ...func() error) error
}

// A Pacer says when a feed's chunks should go to a player that judges the link by them.
type Pacer interface {
	PaceFor(playerChooses bool) Pace
	// ExpectProbes notes a player that may probe, or change its variant, after the view's first chunk.
	ExpectProbes()
	// HasTimedOut reports a chunk that the player has given up waiting for.
	HasTimedOut(index int32) bool
	// IsOnTheLink reports a picture whose bytes are coming over cellular. OverCellular gives when one that came that way would have ended.
	IsOnTheLink(index int32) bool
	OverCellular(part fetch.Part, asked time.Time, browser bool) time.Time
	// UntilNext gives the time left until the chunk after the given one goes to the player.
	UntilNext(index int32, p Pace) time.Duration
}

// A Waiter keeps in order the requests of a player that skips, and says why a chunk doesn't come.
type Waiter interface {
	// TakePlace keeps the request for the next chunk from getting in before this one. NoteAsked does that for a new
	// request. KeepPlace must follow either, and its release gives the place up.
	TakePlace(index int32)
	NoteAsked(index int32)
	KeepPlace(index int32, seeksWithin time.Duration) (release func(failure error, hungUp bool))
	// MarkGap ends the film at a chunk that was cut short.
	MarkGap(index int32, cause error)
	// CauseOf says why a chunk will not come soon, if that is known. AwaitCause waits for one while the player waits for the chunk wanted.
	CauseOf(index int32) error
	AwaitCause(ctx context.Context, index, wanted int32, patience time.Duration) error
}

// Play waits for a verified chunk, and counts it. One that can't be counted is not given.
func Play(ctx context.Context, f Chunks, index int32, p Pace, asked *meter.Standpoint) ([]byte, fetch.Part, error) {
	b, part, err := f.Take(ctx, index, p)
	if err == nil && !p.Counted {
		err = f.CountGiven(part, asked)
	}
	if err != nil {
		return nil, part, err
	}
	return b, part, nil
}
