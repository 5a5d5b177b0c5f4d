package viewing

import (
	"cmp"
	"maps"
	"math"
	"time"
)

// A credential's cellular is counted as far as the origin has sent it bytes, with a margin for what the origin can't
// see or has forgotten. What is ahead of that waits at its tablet, so a number that is too low here delays an honest
// count, and one that is too high lets more be made up. See journal/bounds-on-counts.md.
const (
	// MostSeats is how many passengers one device can serve at once.
	MostSeats = 40
	// SeatRate is the bytes that one seat can spend in a second: 25 Mbps, which is the largest picture at twice the speed, twice over.
	// A credential may claim no faster beyond what it was sent.
	SeatRate = 25e6 / 8
	// wayRate is the most that one access point can bring: 400 Mbps.
	wayRate = 400e6 / 8
	// modemLead is what may be claimed at once. It is the five minutes between two claims, at over 100 Mbps.
	modemLead = 4e9
	// mostUnseen is all that may be claimed beyond what was sent, by one credential or through one access point. It is what
	// the fastest modem can have in hand when the leader changes. It comes back at unseenRate, which is 100 kbps.
	mostUnseen, unseenRate = wayRate * float64(longestGap/time.Second), 1e5 / 8
	// sentWorth is what may be claimed for a byte sent. The rest is for headers, requests and licences, and works
	// off a backlog whose bytes only an earlier leader was told of.
	sentWorth = 1.25
	// sentFades is the time in which bytes that nobody claims lose two thirds of their worth, so that the margin does not pile up.
	sentFades = 24 * time.Hour
	// longestGap is the most of a silence that earns anything. A tablet that spends cellular claims twice as often.
	longestGap = 10 * time.Minute
	// An account is forgotten after a silence of modemsKept, once under leastSent is left to claim and nothing is unseen.
	modemsKept, leastSent = time.Hour, 1e6
)

// A Sender says who a claim is from, as far as the origin can tell.
type Sender struct {
	// Credential is the one that it came under, and Host where from. An access point needs none, since it has only one.
	Credential, Host string
	// Tablet names the credential of the tablet that made it. It is empty if that is not known.
	Tablet string
}

// modems has an account for each thing that cellular is bounded by.
type modems map[modem]*account

// A modem has one field set. With neither it is the whole fleet's, by which claims with no name are bounded.
type modem struct{ tablet, way string }

// An account has the bytes that could have been spent by the time at, and have not been counted.
type account struct {
	// sent is earned by the origin's answers, and credit by time. The fleet's sent is below zero once claims with
	// no name have taken bytes that a named one has then claimed too.
	sent, credit float64
	at           time.Time
	// unseen is what has lately been counted with nothing sent to show for it.
	unseen float64
	// awaited is the largest statement that waits. The credit is saved up for that, and otherwise goes back to modemLead.
	awaited float64
}

// An Excess says what a claim's cellular is too much for.
type Excess int

// The excesses. Any of the tablets that come one way may have used up what that can bring.
const (
	NoExcess Excess = iota
	ExcessOfTablet
	ExcessOfWay
)

// NoteSent lets tablets claim what the origin has sent them.
func (l *Ledger) NoteSent(now time.Time, sent Sent) {
	for name, bytes := range sent {
		l.modems.earn(now, modem{}, SeatRate).sent += sentWorth * float64(bytes)
		if name != "" {
			l.modems.earn(now, modem{tablet: name}, SeatRate).sent += sentWorth * float64(bytes)
		}
	}
}

// spend takes a claim's next bytes from its accounts, unless they could not have been spent by now.
func (m modems) spend(now time.Time, from Sender, bytes float64) (excess Excess) {
	own := m.earn(now, modem{tablet: from.Tablet}, SeatRate)
	accounts, unseen := []*account{own}, bytes-own.covers(bytes)
	if from.Host == "" { // An access point is believed about names, so a stolen one could make them up.
		way := m.earn(now, modem{way: from.Credential}, wayRate)
		accounts = append(accounts, way)
		if way.credit < bytes || way.unseen+unseen > mostUnseen {
			excess = ExcessOfWay
		}
	}
	if own.credit < unseen || own.unseen+unseen > mostUnseen {
		excess = ExcessOfTablet
	}
	if excess != NoExcess {
		for _, a := range accounts {
			a.awaited = max(a.awaited, bytes)
		}
		return excess
	}
	if from.Tablet != "" { // No claim without a name may have these bytes as well, whichever came first.
		m.earn(now, modem{}, SeatRate).sent -= own.covers(bytes)
	}
	for _, a := range accounts {
		a.pay(bytes)
		a.unseen += unseen
	}
	return NoExcess
}

func (m modems) earn(now time.Time, of modem, rate float64) *account {
	a := cmp.Or(m[of], &account{credit: modemLead, at: now})
	a.sent, a.unseen = a.sentAt(now), a.unseenAt(now)
	a.credit = min(a.credit, max(modemLead, a.awaited)) + rate*min(max(now.Sub(a.at), 0), longestGap).Seconds()
	a.at, m[of] = now, a
	return a
}

func (m modems) forget(now time.Time) {
	maps.DeleteFunc(m, func(_ modem, a *account) bool {
		return now.Sub(a.at).Abs() > modemsKept && a.sentAt(now) < leastSent && a.unseenAt(now) == 0
	})
}

func (a *account) unseenAt(now time.Time) float64 {
	return max(a.unseen-unseenRate*max(now.Sub(a.at), 0).Seconds(), 0)
}

// sentAt lets what may be claimed fade, but no debt.
func (a *account) sentAt(now time.Time) float64 {
	return min(a.sent, a.sent*math.Exp(-max(now.Sub(a.at), 0).Seconds()/sentFades.Seconds()))
}

// covers gives the part of a claim that what was sent pays for.
func (a *account) covers(bytes float64) float64 { return min(bytes, max(a.sent, 0)) }

func (a *account) pay(bytes float64) {
	covered := a.covers(bytes)
	a.sent, a.credit = a.sent-covered, a.credit-(bytes-covered)
	if bytes >= a.awaited {
		a.awaited = 0
	}
}
