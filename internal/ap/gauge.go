package ap

import "time"

const (
	// sampleTime is the seconds of granted transfer that make one sample.
	sampleTime = 0.5
	// mostUsed is over 1, since a sample may get bytes that the one before it waited for.
	mostUsed = 1.1
	// unsure is the doubt about a link that has not been measured lately, and leastDoubt about one
	// that is steady. Each is the share of the rate that is not promised to tablets.
	unsure, leastDoubt = 0.6, 0.03
	// A link that is not measured is unknown again after forgetTime seconds. From idleTime on, its
	// estimate makes up the way to the configured rate in about driftTime.
	forgetTime, idleTime, driftTime = 900, 10, 60
	// A sample that falls short by more than sudden, and not as the first, shows another link.
	sudden = 0.3
	// slowest keeps the estimate within reach of the configured rate.
	slowest = 0.01
	// Fills that get less of their grant than fillsShort show that the link is slower, and those that
	// get more than fillsMet that it is not.
	fillsShort, fillsMet = 0.8, 0.95
	// longestLatency is in seconds. A longer wait is a fault, and says nothing of the next one.
	longestLatency = 0.5
)

// A gauge estimates what the backhaul gives viewers, from what their pulls got of their grants.
// That takes in packet headers, other traffic, and a slow origin or disk. Pulls are held only to
// the configured rate, so each of them would find a faster link at once.
type gauge struct {
	// share is the estimate as a part of the configured rate, and spread the part of it by which samples fall short.
	share, spread float64
	// stale falls with each sample, and rises with time, up to 1.
	stale         float64
	idle, latency float64 // seconds

	pulls, fills usage
}

// usage is the bytes that a valve allowed, and those that came.
type usage struct{ allowed, moved float64 }

// sample adds more usage. Once that makes a whole sample, it gives the part that was used.
func (u *usage) sample(more usage, rate float64) (used float64, whole bool) {
	if u.allowed, u.moved = u.allowed+more.allowed, u.moved+more.moved; u.allowed < sampleTime*rate {
		return 0, false
	}
	used, *u = min(u.moved/u.allowed, mostUsed), usage{}
	return used, true
}

func newGauge() gauge { return gauge{share: 1, stale: 1} }

// pulled takes in a pull's progress. Its valve is set as for the configured rate.
func (g *gauge) pulled(u usage, configured float64) {
	if used, whole := g.pulls.sample(u, configured); whole {
		g.learn(used)
	}
}

// filled takes in fills' progress while they have the link to themselves. They are held to the
// estimate, so they can show only that it is too high.
func (g *gauge) filled(u usage, configured float64) {
	switch used, whole := g.fills.sample(u, 2*g.share*configured); {
	case whole && used < fillsShort:
		g.learn(g.share * (used + 1) / 2)
	case whole && used > fillsMet:
		g.stale /= 3
	}
}

// learn moves the estimate toward a sample, and all the way if it was stale.
func (g *gauge) learn(share float64) {

	gain, shortfall := 0.25, max(1-share/g.share, 0)
	if shortfall > sudden && g.spread > sudden/8 {
		gain = 0.6 // It is no hiccup.
	}
	g.spread += (shortfall*(1-g.stale) - g.spread) / 4
	g.share = min(max(g.share+(share-g.share)*max(gain, g.stale), slowest), 1)
	g.stale, g.idle = g.stale/3, 0
}

func (g *gauge) answered(after time.Duration) {
	g.latency += (min(after.Seconds(), longestLatency) - g.latency) / 4
}

// age lets time pass. The estimate drifts back up, since a link that admits nothing is never measured.
func (g *gauge) age(passed time.Duration) {
	drift := 0.0
	if g.idle += passed.Seconds(); g.idle > idleTime {
		drift = (1 - g.share) * min(passed.Seconds()/driftTime, 1)
	}
	g.share += drift
	g.stale = min(g.stale+passed.Seconds()/forgetTime+drift/g.share/unsure, 1)
}

// doubt is the part of the estimate that may not be there.
func (g *gauge) doubt() float64 {
	return min(leastDoubt+3*g.spread+unsure*g.stale, unsure)
}
