package meter

import (
	"maps"

	"velmora.example/roadside.git/internal/model/experience"
	"velmora.example/roadside.git/internal/model/viewing"
)

// These are for the tests of a whole tablet, which must see or move what the product never does.

// CountsByMonth gives the bytes of each month.
func (a *Allowance) CountsByMonth() viewing.Bytes {
	a.mu.Lock()
	defer a.mu.Unlock()
	return maps.Clone(a.months)
}

// SpentNow gives what the cap is held against.
func (a *Allowance) SpentNow() int64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.spent()
}

// SetSpent replaces the month's count.
func (a *Allowance) SetSpent(bytes int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.months[a.month] = bytes
}

// Current gives a copy of this run's meter.
func (c *Viewing) Current() *viewing.Meter {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.meter.Clone()
}

// EarlierRuns gives the meters of earlier runs, by their files.
func (c *Viewing) EarlierRuns() map[string]*viewing.Meter { return c.earlier }

// PauseSaves holds all saves back until resume.
func (c *Viewing) PauseSaves() (resume func()) {
	c.saving.Lock()
	return c.saving.Unlock
}

// LetPass makes all views so many seconds older.
func (c *Viewing) LetPass(seconds float64) {
	defer c.PauseSaves()()
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, passage := range c.passages {
		passage.Playtime.At -= seconds
	}
	c.changed = true
}

// EndView notes a view as ended, for the next save.
func (c *Viewing) EndView(id string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.noteEnded(id)
	c.changed = true
}

// PlaysOn reports a view whose player is taken to play what it has in hand.
func (c *Viewing) PlaysOn(id string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.passages[id].Playtime.PlaysOn
}

// Connections counts those that ffmpeg has, by the ID of each view that has any.
func (c *Viewing) Connections() map[string]int {
	c.mu.Lock()
	defer c.mu.Unlock()
	open := map[string]int{}
	for id, passage := range c.passages {
		if a := c.attending[passage]; a != nil {
			open[id] = len(a.open)
		}
	}
	return open
}

// ClaimOther sends what any meter has, without cellular.
func (c *Viewing) ClaimOther(way Uplink, other *viewing.Meter) error {
	return claimSender{way, c.spool, &c.mu, false}.claim(other)
}

// EarlierRuns gives the meters of earlier runs, by their files.
func (s *Spending) EarlierRuns() map[string]*viewing.Meter { return s.earlier }

// State gives the ID of this run's meter, and the bytes that its file lacks.
func (s *Spending) State() (id uint64, unsaved int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.meter.Claim.Meter, s.unsaved
}

// TakeNow gives a report whether or not one is due.
func (r *Reporter) TakeNow(s Situation) *experience.Report {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.next(s, true)
}

// UnsentNow gives what no report has had.
func (r *Reporter) UnsentNow() experience.Figures {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.unsent
}

// Queued gives the number of counts that wait for a save.
func (c *Viewing) Queued() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.queue)
}
