package tablet

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"velmora.example/roadside.git/tablet/internal/edition"
	"velmora.example/roadside.git/tablet/internal/playback"
)

// The next episode's manifest and first chunks are fetched as soon as the one that plays can spare the link, since a
// passenger may skip to it at any time. They are fetched again near its end, by when they may have made room for others.
const (
	// spareCushion is the seconds in hand from which a view can spare the link. nearEnd is those that it then has left.
	spareCushion, nearEnd = 20.0, 90.0
	// openingWithin is the seconds in which the chunks are due: time enough for a good rung, and well within that cushion.
	openingWithin = 8.0
)

// sequel is what a view has done about its next episode. The engine's lock guards it.
type sequel struct {
	begun, begunNearEnd bool
	// edition keeps the manifest decoded for the view that follows.
	edition *edition.Edition
}

// cushion gives the seconds of the film that the player and the tablet have in hand, and those that are left.
func (s *stream) cushion() (inHand, left float64) {
	f, missing := s.feed, s.next
	for ; int(missing) < len(s.track.Chunks); missing++ {
		_, held := f.bestHeld(missing)
		if held == nil {
			break
		}
	}
	inPlayer := max(s.due-s.view.engine.now(), 0)
	return inPlayer + (f.starts[missing] - f.starts[s.next]).Seconds(), inPlayer + (f.starts[len(s.track.Chunks)] - f.starts[s.next]).Seconds()
}

// considerSequel begins to fetch the next episode's opening, if it is time for that.
func (s *stream) considerSequel() {
	v := s.view
	if v.edition.Details.Series == "" || v.sequel.begunNearEnd || !s.feed.rungs[0].IsPicture || s.next == s.first {
		return
	}
	inHand, left := s.cushion()
	if inHand < min(spareCushion, left) || v.sequel.begun && left > nearEnd {
		return
	}
	v.sequel.begun, v.sequel.begunNearEnd = true, left <= nearEnd
	v.engine.spawn(func() {
		err := v.fetchSequel()
		if err != nil {
			slog.Debug("the next episode will start as any title does", "after", v.edition.Name, "error", err)
		}
	})
}

func (v *View) fetchSequel() error {
	eng := v.engine
	ctx, cancel := context.WithTimeout(eng.life, spareCushion*time.Second)
	defer cancel()
	next := eng.catalog.EpisodeAfter(v.edition.Name, v.chosen.AgeLimit)
	if next == "" {
		return nil
	}
	ahead, err := eng.begin(ctx, eng.catalog.Admit, playback.Choice{Seat: v.chosen.Seat, Title: next, Label: v.chosen.Label, AgeLimit: v.chosen.AgeLimit})
	if err != nil {
		return err
	}
	defer ahead.Close()
	e := ahead.edition
	if !e.IsWhole() {
		err = eng.catalog.Complete(e)
	}
	if err != nil {
		return err
	}
	eng.mu.Lock()
	defer eng.mu.Unlock()
	v.sequel.edition, ahead.isAhead = e, true
	for _, tracks := range e.OpeningTracks() {
		ahead.feed(tracks...).seek(0, eng.now()+openingWithin-eng.cfg.Physics.StartupS)
	}
	for err == nil && ahead.lacksOpening() {
		err = eng.await(ctx, &ahead.changed)
	}
	return err
}

// lacksOpening stops each feed that has its first chunk, and reports whether any is still fetching that.
func (v *View) lacksOpening() bool {
	for _, f := range v.feeds {
		_, held := f.bestHeld(0)
		if held != nil {
			f.rest()
		}
	}
	return slices.ContainsFunc(v.feeds, func(f *feed) bool { return f.stream != nil })
}
