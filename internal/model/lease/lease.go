// Package lease lets views begin without the origin. The origin signs its catalogue as good for a term, and in return:
//
//	A change is acknowledged only once every lease that was granted without it has ended.
//
// A lease answers its holder's nonce, has every change from before that request, and runs from the request. So those
// that lack a change end within a term of its commit, and nobody has to record them. Lease.Covers is the holder's
// half of the rule, and Horizon the origin's.
package lease

import (
	"errors"
	"time"

	"velmora.example/roadside.git/internal/model/placement"
)

const (
	// Patience is how long a start that a lease covers waits for the origin's own word, which may be newer.
	Patience = 500 * time.Millisecond
	// shortestTerm and longestTerm bound an operator's choice. A lease is also a pass, which lasts a day.
	shortestTerm, longestTerm = time.Second, 12 * time.Hour
	// renewalsATerm trades the origin's load against the part of a term that is left when it fails: two thirds or more.
	renewalsATerm = 3
	// One part in driftParts is how much faster an origin node's steady clock may run than a holder's.
	driftParts = 100
)

// TermOf checks an operator's choice. It accepts 0, which means no leases.
func TermOf(seconds float64) (time.Duration, error) {
	inRange := seconds >= shortestTerm.Seconds() && seconds <= longestTerm.Seconds()
	if seconds != 0 && !inRange {
		return 0, errors.New("a lease lasts from 1 second to 12 hours")
	}
	return time.Duration(seconds * float64(time.Second)).Round(time.Microsecond), nil
}

// RenewAfter gives the age at which a lease is asked for again.
func RenewAfter(term time.Duration) time.Duration { return term / renewalsATerm }

// atOrigin gives the most that a holder's time can be on an origin node's clock.
func atOrigin(d time.Duration) time.Duration { return d + d/driftParts }

// A Mark names a Catalogue, and says when the origin had it.
type Mark struct {
	Root     placement.Digest `cbor:"1,keyasint"`
	Era      uint32           `cbor:"2,keyasint"`
	Revision int64            `cbor:"3,keyasint"`
	// At is the origin's time, in Unix seconds.
	At int64 `cbor:"4,keyasint"`
}

// A Lease is what the origin signs.
type Lease struct {
	Nonce string        `cbor:"1,keyasint"`
	Term  time.Duration `cbor:"2,keyasint"`
	Mark  Mark          `cbor:"3,keyasint"`
	// Holder stands for the one tablet that may show it as a pass, unless it is zero.
	Holder [16]byte `cbor:"11,keyasint,omitzero"`
}

// Covers reports whether a view may begin on an entry of the lease's catalogue. The age is the time since the
// request was made, on a clock that counts sleep and is never set.
func (l Lease) Covers(e Entry, age time.Duration) bool {
	runs := age >= 0 && age < min(l.Term, longestTerm)
	latest := time.Unix(l.Mark.At+1, 0).Add(atOrigin(age))
	isLicensed := e.Until == 0 || latest.Before(time.Unix(e.Until, 0))
	return runs && isLicensed
}
