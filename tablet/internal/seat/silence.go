package seat

import "time"

// A box with no battery starts in 1970, or at the time when it was switched off. Its clock then can't tell a restart from
// a night in the depot. So a seat from before the start is judged again once the clock is set, or the origin's is heard.

// isAheadOf reports a record that shows the clock to have gone back.
func (r *record) isAheadOf(now time.Time) bool { return time.UnixMilli(r.Seen).Sub(now) > time.Minute }

// setClocks are after this. An earlier one has counted from the box's start.
var setClocks = time.Date(2025, 1, 1, 0, 0, 0, 0, time.UTC)

// silenceBefore gives how long the passenger had not been seen when this run began, which was so long ago.
func (r *record) silenceBefore(running time.Duration, now, origins time.Time) (silence time.Duration, isKnown bool) {
	seen := time.UnixMilli(r.Seen)
	switch {
	case !origins.IsZero() && r.SeenByOrigin != 0:
		return origins.Sub(time.UnixMilli(r.SeenByOrigin)) - running, true
	case !r.isAheadOf(now) && seen.After(setClocks):
		return now.Sub(seen) - running, true
	case !r.isAheadOf(now):
		return 0, true
	}
	return origins.Sub(seen) - running, !origins.IsZero()
}

// judgeSilence drops what a passenger has left who had gone before the start. It reports whether that can be known yet.
func (all *Seats) judgeSilence(s *Seat) (isKnown bool) {
	if s.earlier.Load() == nil {
		return true
	}
	s.age.choosing.Lock()
	defer s.age.choosing.Unlock()
	earlier, origins := s.earlier.Load(), all.cfg.OriginsTime()
	if earlier == nil {
		return true
	}
	silence, isKnown := earlier.silenceBefore(time.Since(all.began), time.Now(), origins)
	hasLeft := isKnown && silence >= LeftAfter
	if hasLeft {
		s.Bookmarks.drop()
		s.Views.endUnused()
	}
	if hasLeft && !s.wasAsked.Load() { // Otherwise today's passenger has seen the limit, and may rely on it.
		s.age.chosen.Store(nil)
		s.isAbandoned.Store(true)
	}
	if hasLeft || !origins.IsZero() {
		s.earlier.Store(nil)
	}
	return isKnown
}
