package recent

import (
	"math"
	"slices"
)

// mostPresent bounds memory under a flood of names. It is several times what fits on one radio.
const mostPresent = 2048

// staysKept is how many visits Stay averages. Fewer would take one red light for a jam.
const staysKept = 12

// A Presence counts who is there. It is a mean over a span, and not a count of the moment, so that
// a departure which is noticed late can be booked at the time when it happened.
type Presence[K comparable] struct {
	patience float64
	visits   []visit[K] // a slice, so that sums come out the same on every run
	ended    Sum
	// stay is the mean logarithm of the last visits' lengths, and stays is how many those are.
	stay, stays float64
}

type visit[K comparable] struct {
	who          K
	since, heard float64
	// It has stood for so many since counted.
	many, counted float64
}

// NewPresence returns a Presence that averages over span. Whoever is not heard for patience has left.
func NewPresence[K comparable](span, patience float64) Presence[K] {
	return Presence[K]{patience: patience, ended: NewSum(span)}
}

// Hear notes that someone is there now.
func (p *Presence[K]) Hear(now float64, who K) {
	p.expire(now)
	i := p.find(who)
	if i >= 0 {
		p.visits[i].heard = now
	} else if len(p.visits) < mostPresent {
		p.visits = append(p.visits, visit[K]{who: who, since: now, heard: now, many: 1, counted: now})
	}
}

// HearAs is Hear for someone who stands for so many from now on.
func (p *Presence[K]) HearAs(now float64, who K, many float64) {
	p.Hear(now, who)
	i := p.find(who)
	if i >= 0 && p.visits[i].many != many {
		v := &p.visits[i]
		p.ended.AddRate(v.counted, now, v.many)
		v.many, v.counted = many, now
	}
}

// Leave notes that someone left at a time, which may be in the past.
func (p *Presence[K]) Leave(at float64, who K) {
	i := p.find(who)
	if i < 0 {
		return
	}
	v := p.visits[i]
	left := min(at, v.heard+p.patience)
	p.ended.AddRate(v.counted, left, v.many)
	p.stays = min(p.stays+1, staysKept)
	p.stay += (math.Log1p(max(left-v.since, 0)) - p.stay) / p.stays
	p.visits = slices.Delete(p.visits, i, i+1)
}

// Mean gives how many were there, on average over the span that ends now.
func (p *Presence[K]) Mean(now float64) float64 {
	p.expire(now)
	start := p.ended.start(now)
	seconds := p.ended.Total(now)
	for _, v := range p.visits {
		seconds += v.many * (now - max(v.counted, start))
	}
	return seconds / (now - start)
}

// Stay gives how long the last visits took, or 0 until there have been enough. It is a geometric mean, so
// that one who parked counts little.
func (p *Presence[K]) Stay() float64 {
	if p.stays < staysKept {
		return 0
	}
	return math.Expm1(p.stay)
}

func (p *Presence[K]) find(who K) int {
	return slices.IndexFunc(p.visits, func(v visit[K]) bool { return v.who == who })
}

func (p *Presence[K]) expire(now float64) {
	for i := len(p.visits) - 1; i >= 0; i-- {
		if now > p.visits[i].heard+p.patience {
			p.Leave(now, p.visits[i].who)
		}
	}
}
