package seat

import (
	"sync"

	"velmora.example/roadside.git/internal/media/display"
	"velmora.example/roadside.git/tablet/internal/playback"
)

// browsing is what a seat's player has last said of itself, and the title whose details it shows. A restart forgets both.
type browsing struct {
	mu     sync.Mutex
	player display.Player
	open   string
}

// NotePlayer takes a player's word on itself, unless it has said nothing.
func (s *Seat) NotePlayer(p display.Player) {
	s.browsing.mu.Lock()
	defer s.browsing.mu.Unlock()
	if p.Screen.Area() > 0 || p.Codecs != nil {
		s.browsing.player = p
	}
}

// NoteOpen takes the title whose details are open, or "" for none.
func (s *Seat) NoteOpen(name string) {
	s.browsing.mu.Lock()
	defer s.browsing.mu.Unlock()
	s.browsing.open = name
}

// Foresee has the engine fetch the starts of what the passenger may play next.
func (s *Seat) Foresee() {
	if !s.files.hasEnded() { // A vacant seat has the number of the tablet's own.
		s.Views.cfg.Engine.Foresee(s.Views.number, s.prospect)
	}
}

func (s *Seat) prospect() (p playback.Prospect) {
	if s.files.hasEnded() {
		return p
	}
	s.browsing.mu.Lock()
	p.Player, p.Open.Title = s.browsing.player, s.browsing.open
	s.browsing.mu.Unlock()
	p.Seat, p.AgeLimit, p.Open.Sound = s.Views.number, s.AgeLimit(), s.Bookmarks.LastLanguages().Sound
	marks, _ := s.Bookmarks.All()
	for _, mark := range marks {
		at := playback.Place{Title: mark.Title, Seconds: mark.Place.Seconds, Sound: mark.Place.Sound}
		if p.Marked = append(p.Marked, at); at.Title == p.Open.Title {
			p.Open = at
		}
	}
	return p
}
