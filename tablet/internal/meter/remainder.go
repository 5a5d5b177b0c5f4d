package meter

import (
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/model/viewing"
)

// A Remainder is what may yet count of a passenger's view that has ended, whose player goes on showing what it has in
// hand. It is only in memory, so the spool has nothing to forget.
type Remainder struct {
	meter   *Viewing
	passage *viewing.Passage
	credit  *Credit
	// counting is held while the meter has the credit.
	counting pause.Lock
}

// Count takes a player's report on the view, which showed that title. It returns once the time is in the spool.
func (r *Remainder) Count(title string, p Progress) error {
	c := r.meter
	r.counting.Lock()
	defer r.counting.Unlock()
	c.mu.Lock()
	c.credits[r.passage] = r.credit
	c.mu.Unlock()
	err := c.count(r.passage, p.advance(viewing.Picture{Title: title}))
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.credits, r.passage)
	return err
}
