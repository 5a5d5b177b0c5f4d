package serve

import "math"

const (
	// SampleTime is the seconds of granted transfer that make one sample.
	SampleTime = 0.5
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
	// On a link that has been found to be the limit, fills keep to this part of it, so that its queue drains.
	fillHeadroom = 0.95
	// atLimit is the part of its configured rate below which a link is the limit.
	atLimit = 0.98
	// Pulls that get less than starved of the link are held up by their source, and fills may have beside of
	// the link meanwhile. But they leave elbowRoom times what the pulls get, or they would keep those starved.
	starved, beside, elbowRoom = 0.4, 0.5, 1.75
	// fillsTake is what fills get of a full link on which a pull runs too, since they are three streams in four.
	fillsTake = 0.75
	// What the link is thought to carry doubles in retryTime seconds, so that fills try again for more. On a
	// link that really is slow, each try takes about a second from the pulls.
	retryTime = 60
	// One source's good sample vouches for the link for vouchTime seconds, against another's sudden shortfall.
	vouchTime = 3
)

// A Gauge estimates what the backhaul gives viewers, from what their pulls got of their grants.
// That takes in packet headers, other traffic, and a slow origin or disk. Pulls are held only to
// the configured rate, so each of them would find a faster link at once.
//
// One slow source looks like a slow link, and only other transfers can tell them apart. So the link has
// an estimate of its own, by which fills are paced, and which falls only when they fall short too.
type Gauge struct {
	configured float64
	// share is the estimate as a part of the configured rate, and spread the part of it by which samples fall short.
	share, spread float64
	// link is the part of the configured rate that all sources together can bring. It is at least share.
	link float64
	// stale falls with each sample, and rises with time, up to 1.
	stale         float64
	idle, latency float64 // seconds

	// witness is the source of the last pull's sample that did not fall short, and vouched the seconds for which that holds.
	witness int32
	vouched float64
	// suspect is the source of a shortfall since then, if suspected is set.
	suspect   int32
	suspected bool

	pulls, fills, originFills Usage
}

// Usage is the bytes that a valve allowed, and those that came.
type Usage struct{ Allowed, Moved float64 }

// sample adds more usage. Once that makes a whole sample, it gives the part that was used. While TCP mends a loss, bytes come late and
// then in a burst. So what came beyond the allowance is kept, against the next such wait.
func (u *Usage) sample(more Usage, rate float64) (used float64, whole bool) {
	if u.Allowed, u.Moved = u.Allowed+more.Allowed, u.Moved+more.Moved; u.Allowed < SampleTime*rate {
		return 0, false
	}
	used, *u = min(u.Moved/u.Allowed, 1), Usage{Moved: min(max(u.Moved-u.Allowed, 0), u.Allowed)}
	return used, true
}

// NewGauge returns a gauge that has only the configured rate to go by, in bytes a second.
func NewGauge(configured float64) Gauge {
	return Gauge{configured: configured, share: 1, link: 1, stale: 1}
}

// Configured gives the rate that the link is meant to carry.
func (g Gauge) Configured() float64 { return g.configured }

// Backhaul gives the estimate.
func (g *Gauge) Backhaul() Backhaul {
	return Backhaul{Rate: g.share * g.configured, Doubt: g.doubt(), Latency: g.latency}
}

// PullPace gives the pace for a pull that is granted the given rate. It may have its part of all
// that the link is meant to carry, and so it measures the link.
func (g *Gauge) PullPace(rate float64) float64 { return rate / g.share }

// FillPace gives the pace for fills that are granted the given rate. They also get some of the link
// that the pulls' source leaves unused.
func (g *Gauge) FillPace(rate float64) float64 {
	link := g.link * g.configured
	pace := min(rate/g.share*g.link, link)
	if g.share < starved*g.link {
		pace = max(pace, min(beside*link, link-elbowRoom*g.share*g.configured))
	}
	if g.link < atLimit {
		return fillHeadroom * pace
	}
	return pace
}

// Pulled takes in a pull's progress from a source. Its valve is set as for the configured rate. One source
// that falls short just after another did not is taken to be slow itself. Two of them show a slow link.
func (g *Gauge) Pulled(source int32, u Usage) {
	used, whole := g.pulls.sample(u, g.configured)
	if !whole {
		return
	}
	short := used < (1-sudden)*g.share
	alone := source != g.witness && (!g.suspected || source == g.suspect)
	switch {
	case !short:
		g.witness, g.vouched = source, vouchTime
		g.suspected = false
	case g.vouched > 0 && alone:
		g.suspect, g.suspected = source, true
		return
	default:
		g.vouched = 0
	}
	g.learn(used)
}

// Filled takes in fills' progress at a pace. They are held to the estimates, so they can show only
// that those are too high. Fills at their floor show nothing, since any link carries that. A busy peer
// says nothing of what pulls get.
func (g *Gauge) Filled(u Usage, pace float64, fromOrigin bool) {
	if pace <= g.share*g.configured/2 {
		return
	}
	if fromOrigin {
		g.filledFromOrigin(u, pace)
	}
	used, whole := g.fills.sample(u, pace)
	carried := used * pace / g.configured
	alone := carried > fillsShort*g.link
	switch {
	case whole && used < fillsShort:
		g.link = max(min(carried/fillsTake, g.link), g.share)
	case whole && alone: // Trying for more costs no viewer anything.
		g.link = min(g.link/fillsTake, 1)
	}
}

func (g *Gauge) filledFromOrigin(u Usage, pace float64) {
	u.Allowed *= min(g.share*g.configured/pace, 1) // Beyond the estimate, a shortfall is no news.
	switch used, whole := g.originFills.sample(u, 2*g.share*g.configured); {
	case whole && used < fillsShort:
		g.learn(g.share * (used + 1) / 2)
	case whole && used > fillsMet:
		g.stale /= 3
	}
}

// learn moves the estimate toward a sample, and all the way if it was stale.
func (g *Gauge) learn(share float64) {
	gain, shortfall := 0.25, max(1-share/g.share, 0)
	if shortfall > sudden && g.spread > sudden/8 {
		gain = 0.6 // It is no hiccup.
	}
	g.spread += (shortfall*(1-g.stale) - g.spread) / 4
	g.share = min(max(g.share+(share-g.share)*max(gain, g.stale), slowest), 1)
	g.link = max(g.link, g.share)
	g.stale, g.idle = g.stale/3, 0
}

// Answered takes in the seconds that the origin took to answer.
func (g *Gauge) Answered(after float64) {
	g.latency += (min(after, longestLatency) - g.latency) / 4
}

// Age lets seconds pass. The estimate drifts back up, since a link that admits nothing is never measured.
func (g *Gauge) Age(passed float64) {
	g.vouched -= passed
	drift := 0.0
	if g.idle += passed; g.idle > idleTime {
		drift = (1 - g.share) * min(passed/driftTime, 1)
	}
	g.share += drift
	g.link = min(max(g.link*math.Exp2(passed/retryTime), g.share), 1)
	g.stale = min(g.stale+passed/forgetTime+drift/g.share/unsure, 1)
}

// doubt is the part of the estimate that may not be there.
func (g *Gauge) doubt() float64 {
	return min(leastDoubt+3*g.spread+unsure*g.stale, unsure)
}
