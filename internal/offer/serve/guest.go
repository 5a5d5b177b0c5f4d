package serve

import (
	"math"

	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/flow"
)

// A guest is a tablet in range, and what has been measured of its link.
type guest struct {
	tablet bidding.Tablet
	// jobs counts its requests, but for the idle ones.
	jobs, idleJobs int
	// arrived, leave and heard are when it joined, when it expects to go, and when it last asked for anything.
	arrived, leave, heard float64

	// carried and airtime are the bytes and seconds of the sample under way.
	carried, airtime float64
	// sampled is when the last sample ended. recent is that sample, and level the mean of all, each
	// as a multiple of the site's pattern.
	sampled, recent, level float64
	samples                float64
	// span is under way, and lastSpan came before it.
	span, lastSpan span
	// sawUsed is streamGauge.used as of its last bytes.
	sawUsed float64
	// taught is the airtime in each phase that the site's pattern has learned from it.
	taught [phases]float64

	// rate is the estimate for now, and peak the best that is still to come, in bytes a second.
	// sure is what may be promised.
	rate, peak, sure, estimated float64
	// crawling is set while its rate is far below any that distance explains. It then gets only airtime that nobody else wants.
	crawling bool
	// faded is set while nothing reaches it.
	faded bool

	// merit is the rate, less a part for a tablet that is still coming toward the mast, since the same
	// bytes will soon take less time.
	merit float64

	queued                float64 // scratch of timeRadio
	radioBid, backhaulBid float64 // scratch of countBidders
	sending               bool    // scratch of grantRadio
}

// guest finds a tablet, or takes it in as if it had just joined.
func (s *Scheduler) guest(now float64, tablet bidding.Tablet) *guest {
	g := s.guests[tablet]
	if g == nil {
		if s.pattern.unfounded(now) {
			s.forgetPattern(now)
		}
		g = new(guest)
		g.arrive(now, tablet, flow.UsualStay)
		s.guests[tablet] = g
	}
	g.heard = now
	return g
}

// doubtRefusal follows a refusal on a radio that is otherwise idle. A refusal measures nothing, so an estimate that
// only refuses would stand for good. It forgets those that are old, and reports whether there were any.
func (s *Scheduler) doubtRefusal(now float64, g *guest) bool {
	s.pattern.refusals++
	shut := s.pattern.unfounded(now)
	if shut {
		s.forgetPattern(now)
	}
	stale := g.samples > 0 && now > g.sampled+witnessSeconds
	if stale {
		g.samples, g.recent, g.level = 0, 1, 1
		g.taught = [phases]float64{}
	}
	g.estimated = math.Inf(-1)
	return shut || stale
}

// FadeSeconds without an arrival make a fade, beyond a round trip. Less would take a late acknowledgement for one.
const FadeSeconds = 0.08

// Faded reports that nothing has lately reached a request's tablet, or that it does again. Meanwhile others have its
// airtime, and it keeps its requests. The result says whether that is news, for which a Step is due.
func (s *Scheduler) Faded(ticket Ticket, faded bool) (news bool) {
	j := s.job(ticket)
	if j == nil || j.guest.faded == faded {
		return false
	}
	j.guest.faded = faded
	return true
}

// forgetPattern has the site learn its radio afresh, from newcomers. The guests keep their own rates.
func (s *Scheduler) forgetPattern(now float64) {
	for _, g := range s.guests {
		g.estimated = math.Inf(-1)
		if g.samples == 0 {
			continue
		}
		usual, _ := s.pattern.at(g.phase(now))
		g.recent *= usual / s.pattern.guess
		g.level *= usual / s.pattern.guess
		for i := range g.taught {
			g.taught[i] = mostTaught
		}
	}
	s.pattern.forget()
}

// arrive begins a contact. The tablet's jobs, if it has any left from the last one, stay.
func (g *guest) arrive(now float64, tablet bidding.Tablet, stay float64) {
	never := math.Inf(-1)
	*g = guest{tablet: tablet, jobs: g.jobs, idleJobs: g.idleJobs, taught: g.taught, arrived: now, leave: now + stay, heard: now, sampled: never, estimated: never, recent: 1, level: 1}
}

// forgetGuests drops the tablets that have gone, since a tablet leaves without a word.
func (s *Scheduler) forgetGuests(now float64) {
	if now < s.sweepAt && len(s.guests) < mostGuests {
		return
	}
	s.sweepAt = now + guestMemory
	crowded := len(s.guests) >= mostGuests
	for tablet, g := range s.guests {
		if g.jobs+g.idleJobs == 0 && (crowded || now > g.heard+guestMemory) {
			delete(s.guests, tablet)
		}
	}
}

// phase gives the part of its expected stay that a guest has behind it.
func (g *guest) phase(now float64) float64 {
	return (now - g.arrived) / max(g.leave-g.arrived, shortestStay)
}

// estimate brings a guest's rates up to date. Its last sample counts while it is fresh, and then
// the site's pattern at the guest's own level.
func (s *Scheduler) estimate(now float64, g *guest) {
	if now < g.estimated+estimateEvery {
		return
	}
	usual, best := s.pattern.at(g.phase(now))
	fresh := 1 / (1 + sq((now-g.sampled)/sampleLife))
	g.rate = usual * (fresh*g.recent + (1-fresh)*g.level)
	g.peak = max(best*g.level, g.rate)
	g.crawling = g.rate < usual/wildFactor
	last := max(usual*g.recent, g.rate/mostShortfall)
	g.sure = min(g.rate, last) * (1 - s.pattern.doubt())
	g.sure = min(g.sure, s.supply.rate(now))
	g.merit = g.rate * math.Pow(g.rate/g.peak, patience)
	g.estimated = now
}

// Carried reports that a tablet received bytes of a request within the given seconds, all through
// which the request had a grant and bytes to send. That is how the radio is measured.
func (s *Scheduler) Carried(now float64, ticket Ticket, bytes, seconds float64) {
	j := s.job(ticket)
	if j == nil || !(bytes >= 0 && seconds > 0) {
		return
	}
	g := j.guest
	s.gaugeStreams(now, g, bytes, seconds)
	g.carried += bytes
	g.airtime += seconds * s.timeShare
	if g.airtime < sampleSeconds {
		return
	}
	s.estimate(now, g)
	rate := max(g.carried/g.airtime, slowestLink*s.cfg.LinkRate)
	s.teach(now, g, rate)
	usual, _ := s.pattern.at(g.phase(now))
	weight := min(g.airtime/levelSeconds, 1)
	g.samples = min(g.samples+weight, levelMemory)
	g.recent = rate / usual
	g.level += (g.recent - g.level) * weight / (g.samples + levelDoubt)
	g.carried, g.airtime = 0, 0
	g.sampled, g.estimated = now, math.Inf(-1)
}

// teach passes a guest's sample on to the site's pattern. A tablet can read as slowly as it likes,
// so no one of them counts for much.
func (s *Scheduler) teach(now float64, g *guest, rate float64) {
	phase, first := g.phase(now), g.taught == [phases]float64{}
	taught := &g.taught[phaseIndex(phase)]
	seconds := min(g.airtime, mostTaught-*taught)
	if seconds <= 0 {
		return
	}
	*taught += seconds
	usual, _ := s.pattern.at(phase)
	if rate < usual/wildFactor { // It has gone, or stopped reading.
		seconds = sampleSeconds
		*taught = mostTaught
	}
	s.pattern.learn(phase, min(max(rate, usual/wildFactor), usual*wildFactor), g.rate, seconds)
	s.pattern.witness(now, first)
}

func sq(x float64) float64 { return x * x }
