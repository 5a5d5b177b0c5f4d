package viewing

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// Cellular is counted no faster than a device's seats can spend it. What is ahead of that waits at its tablet, so a
// number that is too low here delays an honest count, and one that is too high lets more be made up.
const (
	// MostSeats is how many passengers one device can serve at once.
	MostSeats = 40
	// SeatRate is the bytes that one seat can spend in a second: 25 Mbps, which is the largest picture at twice the speed, twice over.
	SeatRate = 25e6 / 8
	// modemRate is the most for any number of seats: 400 Mbps, which gives each of MostSeats more than the largest picture.
	modemRate = 400e6 / 8
	// modemLead is what may be claimed at once. It is the five minutes between two claims, at over 100 Mbps.
	modemLead = 4e9
	// longestGap is the most of a silence that earns anything. A tablet that spends cellular claims twice as often.
	longestGap = 10 * time.Minute
	// modemsKept is the silence after which an account is forgotten.
	modemsKept = time.Hour
)

// A Sender says who a claim is from, as far as the origin can tell.
type Sender struct {
	// Credential is the one that it came under, and Host where from. An access point needs none, since it has only one.
	Credential, Host string
	// Tablet names the credential of the tablet that made it. It is empty if that is not known, or is meant to be shared.
	Tablet string
	// Vehicles is how many have checked in under that credential.
	Vehicles int
}

// modems has an account for each thing that cellular is bounded by.
type modems map[modem]*account

// A modem has one field set. A faulty tablet can draw new meters, and can move, so none would do alone.
type modem struct {
	meter       uint64
	tablet, way string
}

// An account has the bytes that could have been spent by the time of the last claim, and have not been counted.
type account struct {
	credit float64
	at     time.Time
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

// spend takes a claim's next bytes from all its accounts, unless they could not have been spent by now.
func (m modems) spend(now time.Time, from Sender, c *Claim, bytes float64) (excess Excess) {
	rate := min(float64(max(c.Seats, 1))*SeatRate, modemRate)
	own := []*account{m.earn(now, modem{meter: c.Meter}, rate)}
	if from.Vehicles > 1 { // Each may have any number of tablets.
		rate = float64(from.Vehicles) * modemRate
	}
	if from.Tablet != "" {
		own = append(own, m.earn(now, modem{tablet: from.Tablet}, rate))
	}
	way := m.earn(now, modem{way: from.Credential + " " + from.Host}, modemRate)
	switch {
	case slices.ContainsFunc(own, func(a *account) bool { return a.credit < bytes }):
		excess = ExcessOfTablet
	case way.credit < bytes:
		excess = ExcessOfWay
	}
	for _, a := range append(own, way) {
		switch {
		case excess != NoExcess:
			a.awaited = max(a.awaited, bytes)
		case bytes >= a.awaited:
			a.credit, a.awaited = a.credit-bytes, 0
		default:
			a.credit -= bytes
		}
	}
	return excess
}

func (m modems) earn(now time.Time, of modem, rate float64) *account {
	a := cmp.Or(m[of], &account{credit: modemLead, at: now})
	a.credit = min(a.credit, max(modemLead, a.awaited)) + rate*min(max(now.Sub(a.at), 0), longestGap).Seconds()
	a.at, m[of] = now, a
	return a
}

func (m modems) forget(now time.Time) {
	maps.DeleteFunc(m, func(_ modem, a *account) bool { return now.Sub(a.at).Abs() > modemsKept })
}
