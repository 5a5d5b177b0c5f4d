package tablet

import "velmora.example/roadside.git/tablet/internal/playback"

// spareCushion is the seconds in hand from which a view can spare the link.
const spareCushion = 20.0

// canSpare reports a loader that has that much of the film in hand, with its player, or all that is left.
func (s *loader) canSpare() bool {
	f := s.feed
	inPlayer := max(s.due-s.view.engine.now(), 0)
	for i := s.next; int(i) < len(s.track.Chunks) && inPlayer+(f.starts[i]-f.starts[s.next]).Seconds() < spareCushion; i++ {
		if _, held := f.bestHeld(i); held == nil {
			return false
		}
	}
	return true
}

// hasSequel reports an episode that has begun to play. A passenger may skip to the next at any time.
func (s *loader) hasSequel() bool {
	return s.view.edition.Details.Series != "" && s.feed.rungs[0].IsPicture && s.next > s.first
}

// considerSequel tells the foresight of such an episode.
func (s *loader) considerSequel() {
	if s.hasSequel() && s.next <= s.first+nearby {
		s.view.engine.ahead.changed.raise()
	}
}

// sequel gives the start of the episode after a view's, in the same sound. Its title is empty if there is none.
func (v *View) sequel(ageLimit *int) playback.Place {
	next := playback.Place{Title: v.engine.catalog.EpisodeAfter(v.edition.Name, ageLimit)}
	for _, f := range v.feeds {
		if f.isSound && f.loader != nil {
			next.Sound = "/" + v.edition.Dubs.ByPlaylist[f.rungs[0].Playlist]
		}
	}
	return next
}
