package viewing

import "time"

const (
	// Fastest is the highest speed at which a film counts in full.
	Fastest = 2
	// An unmodified player's view counts up to the time that has passed plus usualBuffer, which is ExoPlayer's, or else up to
	// Fastest times that time plus hastyLead, which is the gap between two requests. All three leads are in seconds.
	usualBuffer, hastyLead = 50, 10
	// reportLead covers a report that overtakes the tablet's clock, as after a restart on one that is not set.
	reportLead = 30
)

// A Playtime keeps a view's count within what could have been played in the time that has passed. It follows two
// imagined players that never pause, one at the ordinary speed and one at the fastest. See journal/bounds-on-counts.md.
type Playtime struct {
	// At is when it was last brought up to date, in seconds since 1970. It is 0 before that.
	At float64 `cbor:"1,keyasint"`
	// Ordinary and Hasty are the seconds that those two have yet to play. Hasty is below 0 for a player that
	// reports, by what it may have shown and not yet told.
	Ordinary float64 `cbor:"2,keyasint,omitzero"`
	Hasty    float64 `cbor:"3,keyasint,omitzero"`
	// Waiting is what an unmodified player has been given too early to count. It counts as time passes, at each sign that
	// the player is still there.
	Waiting float64 `cbor:"4,keyasint,omitzero"`
	// PlaysOn is set for a player that needs to give no such sign: it has the film's end, and has not been seen to leave.
	PlaysOn bool `cbor:"5,keyasint,omitempty"`
	// Of describes the last chunk that was given, and so stands for all that is Waiting.
	Of Picture `cbor:"6,keyasint,omitzero"`
}

// A Picture says what some time was watched of.
type Picture struct {
	Title string `cbor:"1,keyasint"`
	Rung  int    `cbor:"2,keyasint,omitempty"`
	// ByteRate is that of the largest rung of its ladder.
	ByteRate float64 `cbor:"3,keyasint,omitzero"`
}

// Bound takes the seconds that are new to a view now, which may be none, and gives those that count. What a stock
// player has beyond them waits. What a report has beyond them is taken as not yet reported.
func (p *Passage) Bound(now, fresh float64) float64 {
	if !p.MayReport() {
		return p.Playtime.give(now, fresh)
	}
	t := &p.Playtime
	t.Hasty -= Fastest * t.pass(now)
	possible := min(fresh, max(reportLead-t.Hasty, 0))
	t.Hasty += possible
	p.Shown -= fresh - possible
	return possible
}

// MayCountMore reports a view whose passage is needed after it has ended.
func (p *Passage) MayCountMore() bool { return p.MayReport() || p.Playtime.IsPlayingOn() }

// IsPlayingOn reports a view that has more to count by time alone.
func (t *Playtime) IsPlayingOn() bool { return t.PlaysOn && t.Waiting > 0 }

func (t *Playtime) give(now, fresh float64) (counts float64) {
	passed := t.pass(now)
	t.Ordinary = max(t.Ordinary-passed, 0) + fresh
	t.Hasty = max(t.Hasty-Fastest*passed, 0) + fresh
	uncounted := t.Waiting + fresh
	t.Waiting = min(max(min(t.Ordinary-usualBuffer, t.Hasty-hastyLead), 0), uncounted)
	return uncounted - t.Waiting
}

// pass gives the seconds since the last call. None pass by a clock's being set back, or being set for the first time.
func (t *Playtime) pass(now float64) (seconds float64) {
	if t.At != 0 && IsSet(time.Unix(int64(t.At), 0)) == IsSet(time.Unix(int64(now), 0)) {
		seconds = max(now-t.At, 0)
	}
	t.At = now
	return seconds
}
