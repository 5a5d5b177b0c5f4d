package guide

import (
	"math"
	"slices"
)

const (
	// periodSeconds is several round trips, so that most echoes come in the period that asked for them.
	periodSeconds = 0.5
	// One answer in echoEvery asks for an echo. That is 3% more packets, and dozens of samples in a busy period.
	echoEvery = 32
	// usualTripSeconds covers a backhaul, and is what a tablet waits before it plans without its guide. If over a quarter
	// of the round trips are longer, the cause is in what they share.
	usualTripSeconds = 0.2
	// usualRefusals may be refused without a sign of lasting trouble.
	usualRefusals = 0.03
	// A queue is given drainSeconds to clear, by a cut of at most deepestCut. Access points hear of a cut
	// within two seconds, so a quicker one would go on until the node was idle.
	drainSeconds = 4
	deepestCut   = 0.5
	// What got through is averaged over carriedPeriods, and its peak loses peakDecay in each period. So the rate
	// outlasts a garbage collection, which halves what a node can do and is over before the access points hear of it.
	carriedPeriods = 4
	peakDecay      = 0.005
	// The rate grows by growth times the number of calm periods in a row: slowly near the last trouble, and then quickly.
	growth = 0.002
	// leastShare keeps enough questions coming to measure the demand by.
	leastShare = 0.01
)

// A Throttle finds the share of their questions that access points should pass on to one origin node. They refuse
// the rest themselves, which costs the node nothing. It goes by what the node refuses, and by round trips, which
// also show a full link and sockets that are read late. It is not safe for concurrent use.
type Throttle struct {
	leastRate float64
	// rate is the questions a second that the node wants.
	rate  float64
	share float32
	// carried is the answers a second that have lately got through, and peak the most that it has been.
	carried, peak float64
	// calm and troubled count such periods in a row.
	calm, troubled int
	answers        int

	began  float64
	period period
}

// period holds the counts since the last review.
type period struct {
	// demand includes the questions that access points kept back.
	demand, answered, refused float64
	echoes                    []float64
}

// NewThrottle gives a throttle that never asks for fewer questions a second than leastRate, which should be too
// few to be the cause of any delay.
func NewThrottle(now, leastRate float64) *Throttle {
	return &Throttle{leastRate: leastRate, rate: math.Inf(1), share: 1, began: now}
}

// Refused counts a question that the node had no time for, which was passed on under this share.
func (t *Throttle) Refused(share float32) {
	t.period.demand += standsFor(share)
	t.period.refused++
}

// Answered is the same for one that it answered. It reports whether the answer should ask for an echo.
func (t *Throttle) Answered(share float32) (echo bool) {
	t.period.demand += standsFor(share)
	t.period.answered++
	t.answers++
	return t.answers%echoEvery == 0
}

// standsFor gives the number of questions behind one that was passed on. The share may be any access point's word.
func standsFor(share float32) float64 {
	if share >= leastShare && share < 1 {
		return 1 / float64(share)
	}
	return 1
}

// Echoed counts an echo that came so many seconds after it was asked for.
func (t *Throttle) Echoed(after float64) {
	t.period.echoes = append(t.period.echoes, after)
}

// Share gives the share to tell access points now. It is above 0.
func (t *Throttle) Share(now float64) float32 {
	elapsed := math.Abs(now - t.began) // The clock may be set back.
	if elapsed >= periodSeconds {
		t.review(elapsed)
		t.began, t.period = now, period{}
	}
	return t.share
}

func (t *Throttle) review(seconds float64) {
	p := &t.period
	queue := p.queue()
	if queue > 0 || p.refused > usualRefusals*p.answered {
		t.calm = 0
		t.troubled++
	} else {
		t.troubled = 0
		t.calm++
	}
	t.carried += (float64(len(p.echoes)*echoEvery)/seconds - t.carried) / carriedPeriods
	t.peak = max(t.carried, (1-peakDecay)*t.peak)
	switch {
	case t.troubled > 1: // One bad period may be a pause, which is over by now.
		// This goes by what got through, so cuts don't add up while the access points have yet to hear of them.
		cut := min(queue/drainSeconds, deepestCut)
		t.rate = max((1-cut)*t.peak, t.leastRate)
	case t.calm > 0:
		t.rate = max(t.rate*(1+growth*float64(t.calm)), t.peak)
	}
	t.share = 1
	if demand := p.demand / seconds; demand > t.rate {
		t.share = float32(max(t.rate/demand, leastShare))
	}
}

// queue gives the seconds by which the slower round trips are longer than usual.
func (p *period) queue() float64 {
	if len(p.echoes) == 0 {
		return 0
	}
	slices.Sort(p.echoes)
	return max(p.echoes[len(p.echoes)*3/4]-usualTripSeconds, 0)
}
