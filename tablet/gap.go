package tablet

import (
	"errors"
	"fmt"
	"time"

	"velmora.example/roadside.git/tablet/internal/playback"
)

// A gap is the earliest chunk of a view that a player which skips has been refused. Such a player asks for each chunk
// in turn, so only a passenger's seek passes one over.
type gap struct {
	playback.Gap
	feed *feed
}

// TakePlace keeps the request for the next chunk from getting in before this one, between two tries, or before a
// failure is a gap. KeepPlace must follow, and gives the place up.
func (f servedFeed) TakePlace(index int32) {
	eng := f.view.engine
	eng.mu.Lock()
	defer eng.mu.Unlock()
	f.outwaited[index]++
}

func (f servedFeed) KeepPlace(index int32, seeksWithin time.Duration) (release func(failure error, hungUp bool)) {
	eng, asked := f.view.engine, time.Now()
	return func(failure error, hungUp bool) {
		eng.mu.Lock()
		defer eng.mu.Unlock()
		// A player that hangs up soon is seeking. One that has waited long has run out of patience, and would skip.
		// It waits for one chunk at a time, and carries a seek out only between two.
		seeks := hungUp && min(time.Since(asked), time.Since(f.outwaitedAt)) < seeksWithin
		switch {
		case failure == nil:
			f.outwaitedAt = time.Now()
		case !seeks && !errors.Is(failure, ErrClosed):
			f.noteGap(index, failure)
		}
		f.outwaited[index]--
		if f.outwaited[index] == 0 {
			delete(f.outwaited, index)
		}
		f.view.changed.raise()
	}
}

// NoteAsked takes the request's place, and forgets the gap if the player has sought over it, or tries it again. It comes before the
// answer's header, which the player awaits before it asks for more.
func (f servedFeed) NoteAsked(index int32) {
	f.TakePlace(index)
	eng := f.view.engine
	eng.mu.Lock()
	defer eng.mu.Unlock()
	if f.inTurn > 0 && index > f.inTurn {
		f.view.gap = nil
	}
	f.closeGap(index) // It asks for the next before it knows whether this one comes.
	f.inTurn = index + 1
}

func (f *feed) noteGap(index int32, cause error) {
	if f.CheckIndex(index) == nil && !f.isPastGap(index) {
		f.view.gap = &gap{playback.Gap{Tracks: f.tracks, Index: index, Cause: cause}, f}
	}
}

// closeGap takes in a chunk that the player asks for again, or has been given.
func (f *feed) closeGap(index int32) {
	g := f.view.gap
	if g != nil && g.feed == f && g.Index == index {
		f.view.gap = nil
	}
}

// isPastGap goes by time, since the sound must end where the picture does.
func (f *feed) isPastGap(index int32) bool {
	g := f.view.gap
	return g != nil && f.starts[index] > g.feed.starts[g.Index]
}

// pastGap gives an error for a request that would make its player leave a scene out.
func (f *feed) pastGap(r *request) error {
	if !r.Skips || !f.isPastGap(r.index) {
		return nil
	}
	return fmt.Errorf("%w: %w", playback.ErrPastGap, f.view.gap.Cause)
}
