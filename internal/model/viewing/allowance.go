package viewing

import "time"

// Viewing is counted no faster than it could have happened. What is ahead of that waits at its tablet, which sends it
// until it is saved. So a number that is too low here delays honest viewing, and one that is too high lets more be made up.
const (
	// meterRate is the seconds that one tablet's players can be given in a second: all of its seats, at the fastest speed.
	meterRate = MostSeats * Fastest
	// meterLead is what a meter may have counted before the origin first hears of it, without having to wait.
	meterLead = 12 * time.Hour
	// senderRate bounds all the meters that come under one credential, since anybody can draw a new one. It is more
	// than the tablets that an access point can have at once.
	senderRate = 512
	// senderLead is how far a sender may be ahead of its rate, and have one more statement counted.
	senderLead = 6 * time.Hour
)

// allowances has, for meters and for senders, the moment by which what they have had counted could have been watched.
type allowances struct {
	meters  map[uint64]time.Time
	senders map[string]time.Time
	// last is the clock's last reading.
	last time.Time
}

// follow takes a reading of the clock. If that was set back, so is every allowance.
func (a *allowances) follow(now time.Time) {
	step := now.Sub(a.last)
	a.last = now
	if step > -time.Minute {
		return
	}
	for meter, at := range a.meters {
		a.meters[meter] = at.Add(step)
	}
	for sender, at := range a.senders {
		a.senders[sender] = at.Add(step)
	}
}

// meet starts a meter's allowance, unless it runs already. Idle is how long the meter is known to have had nothing counted.
func (a *allowances) meet(now time.Time, meter uint64, idle time.Duration) {
	if _, met := a.meters[meter]; !met {
		a.meters[meter] = now.Add(-idle - meterLead/meterRate)
	}
}

// spend reports whether a statement could have been watched by now, and if so takes it from both allowances.
func (a *allowances) spend(now time.Time, sender string, meter uint64, s Statement) bool {
	var watched time.Duration
	for _, e := range s.Entries {
		watched += time.Duration(e.Seconds * float64(time.Second))
	}
	byMeter := a.meters[meter].Add(watched / meterRate)
	ahead := max(a.senders[sender].Sub(now), 0)
	if byMeter.After(now) || ahead > senderLead/senderRate {
		return false
	}
	a.meters[meter], a.senders[sender] = byMeter, now.Add(ahead+watched/senderRate)
	return true
}
