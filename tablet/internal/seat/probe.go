package seat

import (
	"crypto/rand"
	"net/netip"
	"time"
)

// These are for the tests of a whole tablet, which must see or move what the product never does.

// A ViewInfo describes one of a seat's views.
type ViewInfo struct {
	ID string
	// ManifestFile names the file that has its manifest, and Requests counts those under way.
	ManifestFile string
	Requests     int
	InMemory     bool
}

// Describe lists the views, least recently used first.
func (n *Views) Describe() (all []ViewInfo) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, named := range n.views {
		all = append(all, ViewInfo{named.id, named.manifest, named.requests, named.view != nil})
	}
	return all
}

// Find is Use with nil for any failure.
func (n *Views) Find(id string) *View {
	view, _ := n.Use(n.cfg.Tasks.Life, id)
	return view
}

// PauseSaves holds all saves back until resume.
func (b *Bookmarks) PauseSaves() (resume func()) {
	b.mu.Lock()
	return b.mu.Unlock
}

// SetReadingBytes replaces the bound on the manifests of the views that read ahead beyond ReadingViews.
func (n *Views) SetReadingBytes(most int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.most.readingBytes = most
}

// LetPass tidies the seats as if their passengers had been silent for so long, which ends their turns.
func (all *Seats) LetPass(silence time.Duration) {
	all.mu.Lock()
	for _, s := range all.passengers {
		s.seen, s.turnBegan = s.seen.Add(-silence), time.Time{}
	}
	all.mu.Unlock()
	for _, s := range all.each() {
		s.Views.mu.Lock()
		s.Views.used = s.Views.used.Add(-silence)
		s.Views.mu.Unlock()
	}
	all.tidy(time.Now())
}

// FillTurns gives every turn to a new seat at an address.
func (all *Seats) FillTurns(from netip.Addr) {
	for range MostPlaying {
		s, _ := all.Take(rand.Text(), from) // It needs no file.
		all.KeepPlaying(s)
	}
}

// KeepPlaying gives a seat the turn of one that has played for an hour.
func (all *Seats) KeepPlaying(s *Seat) {
	all.mu.Lock()
	defer all.mu.Unlock()
	s.turnBegan, s.played = time.Now().Add(-time.Hour), time.Now()
}
