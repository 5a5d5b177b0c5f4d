package lease

import (
	"maps"
	"time"
)

// A Setting is the operator's choice, as the origin stores it.
type Setting struct {
	Term time.Duration `cbor:"1,keyasint"`
	// Former is a longer term whose leases may have been running when this was stored, or 0.
	Former time.Duration `cbor:"2,keyasint"`
}

// WithTerm gives the setting that follows.
func (s Setting) WithTerm(term time.Duration) Setting {
	return Setting{Term: term}.After(max(s.Term, s.Former))
}

// After allows for running leases of another term.
func (s Setting) After(term time.Duration) Setting {
	if term > s.Term {
		s.Former = max(s.Former, term)
	}
	return s
}

// A Horizon tells one origin node when the leases that lack a change have ended. Call its methods in the order of
// the commits, each at or after its own, on a clock that is never set. The zero value knows of no leases.
type Horizon struct {
	term      time.Duration
	formerEnd time.Time
	// ends has the end for each subject's last change, and unseenEnd that for the changes which the node has missed.
	ends      map[string]time.Time
	unseenEnd time.Time
	// swept is how many ends the last sweep left.
	swept int
}

// Set takes a setting that has been stored.
func (h *Horizon) Set(now time.Time, s Setting) {
	h.term, h.formerEnd = s.Term, now.Add(atOrigin(s.Former))
}

// Change takes a change of some subject, which earlier leases contradict.
func (h *Horizon) Change(now time.Time, subject string) {
	if h.ends == nil {
		h.ends = map[string]time.Time{}
	}
	if len(h.ends) > 2*h.swept {
		maps.DeleteFunc(h.ends, func(_ string, end time.Time) bool { return !end.After(now) })
		h.swept = len(h.ends)
	}
	h.ends[subject] = now.Add(h.WaitForAll(now))
}

// Miss says that anything may have changed until now, as before a node's start.
func (h *Horizon) Miss(now time.Time) { h.unseenEnd = now.Add(h.WaitForAll(now)) }

// Wait gives the time until no lease contradicts a subject as it is now.
func (h *Horizon) Wait(now time.Time, subject string) time.Duration {
	return max(h.ends[subject].Sub(now), h.WaitForMissed(now))
}

// WaitForMissed gives the time until no lease contradicts a change that the node has missed.
func (h *Horizon) WaitForMissed(now time.Time) time.Duration { return max(h.unseenEnd.Sub(now), 0) }

// WaitForFormer gives the time until no lease is longer than the term.
func (h *Horizon) WaitForFormer(now time.Time) time.Duration { return max(h.formerEnd.Sub(now), 0) }

// WaitForAll gives the time until every lease that has been asked for has ended.
func (h *Horizon) WaitForAll(now time.Time) time.Duration {
	return max(atOrigin(h.term), h.WaitForFormer(now))
}
