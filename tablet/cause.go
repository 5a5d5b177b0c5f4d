package tablet

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"velmora.example/roadside.git/tablet/internal/playback"
)

const (
	// silentAfter is the time after which a request over cellular that brings nothing is taken to be in a tunnel.
	silentAfter = 2 * time.Second
	// causeEvery is how often a wait is looked at for a cause.
	causeEvery = time.Second
)

// AwaitCause keeps a chunk's header back while the player has nothing to read anyway, since nothing after the header
// can carry a cause. It gives nil if there is none to tell. The caller doesn't hold the lock.
func (f servedFeed) AwaitCause(ctx context.Context, index, wanted int32, patience time.Duration) error {
	eng := f.view.engine
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	eng.mu.Lock()
	defer eng.mu.Unlock()
	var err error
	for err == nil && f.isOutwaited(wanted) {
		cause := f.foreseenCause(wanted)
		if cause != nil {
			return cause
		}
		err = f.await(ctx, eng.now()+causeEvery.Seconds())
	}
	if errors.Is(err, context.DeadlineExceeded) {
		return f.missing(wanted)
	}
	return f.foreseenCause(index)
}

// isOutwaited reports a missing chunk that a player which skips is waiting for.
func (f *feed) isOutwaited(index int32) bool {
	if f.outwaited[index] == 0 {
		return false
	}
	_, held := f.bestHeld(index)
	return held == nil
}

// foreseenCause says why a chunk will not come soon, if the tablet knows that already.
func (f *feed) foreseenCause(index int32) error {
	eng := f.view.engine
	err := f.barred(&request{Pace: playback.Pace{Skips: true}, index: index})
	if err != nil {
		return err
	}
	_, held := f.bestHeld(index)
	cellularWorks := eng.links.HasCellular() && f.trouble == nil && !f.hasGet(isSilent)
	hasWay := eng.links.Refusal() == nil && (eng.radio != nil || cellularWorks)
	if held != nil || hasWay {
		return nil
	}
	return f.missing(index)
}

func (f *feed) missing(index int32) error {
	return fmt.Errorf("chunk %d of %q is missing: %w", index, f.view.edition.Name, f.obstacle())
}

func isSilent(g *get) bool {
	return g.Cellular && time.Since(g.sent)-time.Duration(g.lastByteAfter.Load()) > silentAfter
}

func (f *feed) hasGet(test func(*get) bool) bool {
	return f.loader != nil && slices.ContainsFunc(slices.Collect(maps.Values(f.loader.gets)), test)
}
