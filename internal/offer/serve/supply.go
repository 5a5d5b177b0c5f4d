package serve

import (
	"math"
	"slices"
)

// The access point's own processor and disk are a link too, ahead of the radio. It shows only when it is the
// narrower one, as time in which tablets have the radio and nothing to receive. Requests are then admitted by it.
// journal/router.md has the reasons.

const (
	// supplySeconds of turns are judged together. Fewer would take one read from the disk for a shortage.
	supplySeconds = 0.5
	// shortShare is the part of their turns that tablets spend waiting for bytes in a shortage.
	shortShare = 0.15
	// supplyLife is how long a shortage is believed without further word of it.
	supplyLife = 1.5
)

// supply measures the rate at which the machine can feed its radio.
type supply struct {
	// Since began, tablets have had bytes, in turns of so many seconds, of which their links stood idle for some.
	began, bytes, turns, idle float64
	// rates are those of the last two spans, or 0 for one without a shortage. judged is when the last ended.
	rates  [2]float64
	judged float64
	heard  float64
}

// Supplied reports that a tablet was given so many bytes in so many seconds of its turn, and for how many of those
// its link had none to carry.
func (s *Scheduler) Supplied(now, bytes, seconds, idle float64) {
	u := &s.supply
	if now-seconds > u.heard { // Nobody had a turn meanwhile.
		u.began += now - seconds - u.heard
	}
	u.heard = now
	u.bytes += bytes
	u.turns += seconds
	u.idle += idle
	span := now - u.began
	if span < supplySeconds {
		return
	}
	rate := 0.0
	if u.idle > shortShare*u.turns {
		rate = max(u.bytes/span, slowestLink*s.cfg.LinkRate)
	}
	*u = supply{began: now, rates: [2]float64{u.rates[1], rate}, judged: now, heard: now}
}

// SupplyRate gives the bytes a second that the machine can supply, or +Inf if it keeps its radio full.
func (s *Scheduler) SupplyRate(now float64) float64 { return s.supply.rate(now) }

// rate gives the bytes a second that all tablets together can be promised, or +Inf. One pause is no shortage.
func (u *supply) rate(now float64) float64 {
	if now > u.judged+supplyLife || min(u.rates[0], u.rates[1]) == 0 {
		return math.Inf(1)
	}
	return max(u.rates[0], u.rates[1])
}

// supplyIsTight reports whether one more send would take so much of a short supply that a running one is late.
// Otherwise it may run, which also shows a machine that can do more, as when each send waits for the disk.
func (s *Scheduler) supplyIsTight(now float64) bool {
	share := s.supply.rate(now) / float64(len(s.sending)+1)
	isLate := func(j *job) bool { return now+j.left/share > j.deadline-guard }
	return !math.IsInf(share, 1) && slices.ContainsFunc(s.sending, isLate)
}
