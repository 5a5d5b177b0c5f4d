package tablet

import (
	"context"
	"slices"

	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/media/hls"
	"velmora.example/roadside.git/tablet/internal/edition"
	"velmora.example/roadside.git/tablet/internal/meter"
	"velmora.example/roadside.git/tablet/internal/playback"
)

// This file is the engine as package playback describes it. Unlike those of a feed or a loader, its methods take the lock themselves.

// servedEngine is the engine, for the seats.
type servedEngine struct{ *engine }

func (eng servedEngine) Open(ctx context.Context, chosen playback.Choice) (playback.View, error) {
	v, err := eng.openBy(ctx, eng.catalog.AdmitForPlayer, chosen)
	if err != nil {
		return nil, err
	}
	return servedView{v}, nil
}

func (eng servedEngine) Reopen(e *edition.Edition, begun playback.Ticket) playback.View {
	v := eng.newView(e, begun)
	eng.mu.Lock()
	defer eng.mu.Unlock()
	v.reopened = begun.Opening == nil || begun.Opening.IsOver
	return servedView{v}
}

func (eng servedEngine) Allowed() int64 { return eng.viewRoom() }

func (eng servedEngine) Reserve(manifests int64) {
	eng.mu.Lock()
	defer eng.mu.Unlock()
	eng.held.manifests = manifests
	eng.fitCapacity()
}

// A servedView is a view that is served as HLS.
type servedView struct{ *View }

func (v servedView) Edition() *edition.Edition { return v.edition }

func (v servedView) Purged() error { return v.engine.withheld.Purged(v.permit) }

func (v servedView) Watch() *meter.Watch { return v.watch }

func (v servedView) Ticket() playback.Ticket {
	return playback.Ticket{Choice: v.chosen, Permit: v.permit, Number: v.id, Opening: v.opening}
}

func (v servedView) Feed(tracks ...int) playback.Feed { return v.lockedFeed(tracks...) }

func (v servedView) TakeProgress(p meter.Progress) {
	eng := v.engine
	eng.mu.Lock()
	defer eng.mu.Unlock()
	for _, f := range v.feeds {
		f.noteWait()
	}
	v.playhead.takeWord(eng.now(), p)
}

func (v servedView) Gap() *playback.Gap {
	v.engine.mu.Lock()
	defer v.engine.mu.Unlock()
	if v.gap == nil {
		return nil
	}
	return &v.gap.Gap
}

func (v servedView) RestoreGap(saved playback.Gap) {
	v.engine.mu.Lock()
	defer v.engine.mu.Unlock()
	v.gap = &gap{saved, v.feed(saved.Tracks...)}
}

// IsReading reports a view that is fetching for its player.
func (v servedView) IsReading() bool {
	v.engine.mu.Lock()
	defer v.engine.mu.Unlock()
	return slices.ContainsFunc(v.feeds, func(f *feed) bool { return f.loader != nil })
}

// A servedFeed is a feed, for a caller that doesn't hold the lock. Its other methods are beside the code that they belong to.
type servedFeed struct{ *feed }

func (v *View) lockedFeed(tracks ...int) servedFeed {
	v.engine.mu.Lock()
	defer v.engine.mu.Unlock()
	return servedFeed{v.feed(tracks...)}
}

func (f servedFeed) Tracks() []int { return f.tracks }

func (f servedFeed) Playlist() *hls.Playlist { return f.playlist() }

func (f servedFeed) Len() int { return len(f.rungs[0].Chunks) }

func (f servedFeed) Reuse(b []byte) { f.view.engine.held.shelf.Reuse(b) }

func (f servedFeed) MarkGap(index int32, cause error) {
	f.view.engine.mu.Lock()
	defer f.view.engine.mu.Unlock()
	f.noteGap(index, cause)
}

func (f servedFeed) CauseOf(index int32) error {
	f.view.engine.mu.Lock()
	defer f.view.engine.mu.Unlock()
	return f.foreseenCause(index)
}

func (f servedFeed) Holds(p fetch.Part) bool {
	f.view.engine.mu.Lock()
	defer f.view.engine.mu.Unlock()
	return f.holding(p) != nil
}

// ReadHeld gives nil for a chunk that is not held. It begins no reading ahead.
func (f servedFeed) ReadHeld(part fetch.Part) []byte {
	f.view.engine.mu.Lock()
	defer f.view.engine.mu.Unlock()
	if f.holding(part) == nil {
		return nil
	}
	return f.read(part)
}
