package serve

import "math"

const (
	// phases is the number of parts that a contact is cut into. They cover longestPhase times the
	// expected stay, since a vehicle may be slower than it thought.
	phases       = 12
	longestPhase = 1.5
)

// A pattern is how a site's radio carries through a contact: weakly at the edges, and best by the mast.
// Rates are what one tablet gets while it has the link to itself, in bytes a second.
type pattern struct {
	rates [phases]mean
	// overall is over all phases, and so what a second of airtime has really carried.
	overall mean
	// error is the share by which samples fall short of what was expected of them.
	error mean
	// usual is the rate in each phase, and best the highest from there on.
	usual, best [phases]float64

	// guess is the configured rate. witnesses counts the tablets that have been measured, the last of them at witnessed.
	guess, witnesses, witnessed float64
	// refusals counts the requests that an idle radio has refused since then.
	refusals int
}

// A mean follows a value. It forgets once it has seen memory's worth of weight.
type mean struct{ value, weight float64 }

func (m *mean) add(value, weight, memory float64) {
	m.weight = min(m.weight+weight, max(memory, weight))
	m.value += (value - m.value) * weight / m.weight
}

// newPattern starts from a guess, which the first sample replaces.
func newPattern(guess float64) pattern {
	p := pattern{overall: mean{value: guess}, guess: guess}
	p.smooth()
	return p
}

// poor reports a mean that is further below the configured rate than the edge of range explains. That includes
// the least that a first sample can teach, as when its send stood still.
func (p *pattern) poor() bool {
	const rounding = 1e-9
	return p.overall.value <= (1+rounding)*p.guess/wildFactor
}

// witness notes that a tablet has just taught the pattern, and whether for the first time.
func (p *pattern) witness(now float64, first bool) {
	p.witnessed, p.refusals = now, 0
	if first {
		p.witnesses = min(p.witnesses+1, manyWitnesses)
	}
}

// unfounded reports a pattern that has requests refused, and that too few tablets have borne out lately.
func (p *pattern) unfounded(now float64) bool {
	shut := p.poor() || p.refusals >= manyRefusals
	return shut && now >= p.witnessed+(p.witnesses-1)*witnessSeconds
}

// forget goes back to the guess. The witnesses still count, so a radio that really is poor is believed for longer.
func (p *pattern) forget() {
	witnesses := p.witnesses
	*p = newPattern(p.guess)
	p.witnesses = witnesses
}

func phaseIndex(phase float64) int { return int(min(max(phase/longestPhase*phases, 0), phases-1)) }

// at gives the usual rate in a phase, and the best from then on.
func (p *pattern) at(phase float64) (usual, best float64) {
	i := phaseIndex(phase)
	return p.usual[i], p.best[i]
}

// learn takes in a sample of the given seconds, and the rate that was expected of it.
func (p *pattern) learn(phase, rate, expected, seconds float64) {
	if p.overall.weight > 0 {
		p.error.add(max(1-rate/expected, 0), seconds, patternMemory)
	}
	p.rates[phaseIndex(phase)].add(rate, seconds, patternMemory)
	p.overall.add(rate, seconds, patternMemory)
	p.smooth()
}

// smooth draws each phase toward the overall rate, the more so the less has been seen of it.
func (p *pattern) smooth() {
	best := 0.0
	for i := phases - 1; i >= 0; i-- {
		seen := &p.rates[i]
		p.usual[i] = (seen.value*seen.weight + p.overall.value*phaseDoubt) / (seen.weight + phaseDoubt)
		best = math.Max(best, p.usual[i])
		p.best[i] = best
	}
}

// doubt is the part of an estimate that is not promised.
func (p *pattern) doubt() float64 { return min(errorMargin*p.error.value, mostRadioDoubt) }

// linkRate is the mean rate over a whole contact.
func (p *pattern) linkRate() (rate float64) {
	const within = int(phases / longestPhase)
	for _, usual := range p.usual[:within] {
		rate += usual / float64(within)
	}
	return rate
}
