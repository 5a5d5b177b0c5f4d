package tablet

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/media/hls"
	"velmora.example/roadside.git/internal/media/title"
)

// The next episode's manifest and first chunks are fetched as soon as the one that plays can spare the link, since a
// passenger may skip to it at any time. They are fetched again near its end, by when they may have made room for others.
const (
	// spareCushion is the seconds in hand from which a view can spare the link. nearEnd is those that it then has left.
	spareCushion, nearEnd = 20.0, 90.0
	// openingWithin is the seconds in which the chunks are due: time enough for a good rung, and well within that cushion.
	openingWithin = 8.0
)

// nextEpisodes gives, by name, the episode that follows each.
func nextEpisodes(titles []originapi.Listed) map[string]string {
	episodes := slices.DeleteFunc(slices.Clone(titles), func(l originapi.Listed) bool { return l.Series == "" })
	slices.SortFunc(episodes, func(a, b originapi.Listed) int {
		return cmp.Or(cmp.Compare(a.Series, b.Series), cmp.Compare(a.Season, b.Season), cmp.Compare(a.Episode, b.Episode), cmp.Compare(a.Name, b.Name))
	})
	next := map[string]string{}
	for i := 1; i < len(episodes); i++ {
		if episodes[i].Series == episodes[i-1].Series {
			next[episodes[i-1].Name] = episodes[i].Name
		}
	}
	return next
}

// sequel is what a view has done about its next episode. The tablet's lock guards it.
type sequel struct {
	begun, begunNearEnd bool
	// edition keeps the manifest decoded for the view that follows.
	edition *edition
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
	inPlayer := max(s.due-s.view.tablet.now(), 0)
	return inPlayer + (f.starts[missing] - f.starts[s.next]).Seconds(), inPlayer + (f.starts[len(s.track.Chunks)] - f.starts[s.next]).Seconds()
}

// considerSequel begins to fetch the next episode's opening, if it is time for that.
func (s *stream) considerSequel() {
	v := s.view
	if v.edition.Details.Series == "" || v.sequel.begunNearEnd || !s.feed.rungs[0].isPicture || s.next == s.first {
		return
	}
	inHand, left := s.cushion()
	if inHand < min(spareCushion, left) || v.sequel.begun && left > nearEnd {
		return
	}
	v.sequel.begun, v.sequel.begunNearEnd = true, left <= nearEnd
	v.tablet.spawn(func() {
		err := v.fetchSequel()
		if err != nil {
			slog.Debug("the next episode will start as any title does", "after", v.edition.Name, "error", err)
		}
	})
}

func (v *View) fetchSequel() error {
	t := v.tablet
	ctx, cancel := context.WithTimeout(t.life, spareCushion*time.Second)
	defer cancel()
	list := t.server.list.held.Load()
	if list == nil || list.next[v.edition.Name] == "" {
		return nil
	}
	ahead, err := t.begin(ctx, t.resolve, list.next[v.edition.Name], v.label)
	if err != nil {
		return err
	}
	defer ahead.Close()
	e := ahead.edition
	if !e.isWhole() {
		err = e.complete(t)
	}
	if err != nil {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	v.sequel.edition, ahead.isAhead = e, true
	for _, tracks := range e.openingTracks() {
		ahead.feed(tracks...).seek(0, t.now()+openingWithin-t.cfg.Physics.StartupS)
	}
	for err == nil && ahead.lacksOpening() {
		err = t.await(ctx, &ahead.changed)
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

// openingTracks gives the main ladder, and each separate sound.
func (e *edition) openingTracks() [][]int {
	feeds, top := [][]int{e.mainLadder()}, e.Playlist(e.Entry)
	if top == nil {
		return feeds
	}
	for _, r := range top.Renditions {
		track := slices.IndexFunc(e.Tracks, func(t title.Track) bool { return t.Playlist == r.Path })
		if r.Role == hls.Audio && track >= 0 {
			feeds = append(feeds, []int{track})
		}
	}
	return feeds
}
