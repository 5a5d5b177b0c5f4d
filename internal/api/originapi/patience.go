package originapi

import (
	"errors"
	"time"
)

// mostRenewals ends a call whose work fails again and again.
const mostRenewals = 2

// patience says when a call gives up. It is for an election, and the time for which a node has worked must not use it up.
type patience struct {
	length   time.Duration
	ends     time.Time
	renewals int
}

func newPatience(length time.Duration) patience {
	return patience{length: length, ends: time.Now().Add(length)}
}

// noteFailure takes a try that had begun at some time, and that allowed a wait in silence.
func (p *patience) noteFailure(err error, began time.Time, wait time.Duration) {
	worked := time.Since(began)
	if errors.Is(err, errSilent) {
		worked -= wait
	}
	if p.length > 0 && worked > p.length/2 && p.renewals < mostRenewals {
		p.ends = time.Now().Add(p.length)
		p.renewals++
	}
}

func (p *patience) hasEnded() bool { return time.Now().After(p.ends) }
