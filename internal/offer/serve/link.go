package serve

import (
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/bidding"
)

// Backhaul is what has been measured of the backhaul.
type Backhaul struct {
	// Rate is the best guess, in bytes a second. With 0, nothing is relayed or staged.
	Rate float64
	// Doubt, from 0 to below 1, is the part of it that may not be there. Only the rest is promised.
	Doubt float64
	// Latency is the seconds until the origin answers. It counts if it is over the configured round trip.
	Latency float64
	// Search is the seconds that it takes to find a neighbour and for TCP to reach its rate, beyond that. The next pull is opened so much earlier.
	Search float64
}

// SuspectDoubt is the Doubt of a link that has gone silent. It leaves next to nothing to promise.
const SuspectDoubt = 0.999

// link is what a Config doesn't say of the backhaul.
type link struct {
	doubt, latency, search float64
	// source is what the last source could give, or 0. The next is taken to be like it.
	source float64
	// listed is for reuse.
	listed []*pull
	// changed is set until the admitted relays have been held against a new measurement.
	changed bool
}

// SetBackhaul gives the backhaul's exact rate. With 0, nothing is relayed or staged.
func (s *Scheduler) SetBackhaul(rate float64) { s.Measured(Backhaul{Rate: rate}) }

// Measured gives the backhaul as far as it is known.
func (s *Scheduler) Measured(b Backhaul) {
	s.cfg.BackhaulRate = b.Rate
	s.link.doubt, s.link.latency, s.link.search = b.Doubt, b.Latency, b.Search
	s.link.changed = true
}

// sureRate is the backhaul rate by which relays are admitted, and started in time.
func (s *Scheduler) sureRate() float64 { return s.viewerRate() * (1 - s.link.doubt) }

func (s *Scheduler) latency() float64 { return max(s.cfg.BackhaulRTT, s.link.latency) }

// slack is the seconds by which a pull that goes on at the given time is early, even from a usual neighbour.
func (s *Scheduler) slack(at float64, p *pull) float64 {
	slack := p.deadline - at - s.pullTime(p) - s.latency()
	rate := s.cfg.BackhaulRate
	switch {
	case Fills(UsualUplink, rate):
		return slack
	case p.opening && rate > 2*UsualUplink: // A passenger would notice a neighbour's pace.
		return min(slack, 0)
	}
	return slack - p.left/UsualUplink + p.left/rate
}

// Unsourced reports a pull that has ended for want of a source, with what its tablets are to be told if the backhaul works.
func (s *Scheduler) Unsourced(id chunk.ID, why bidding.Verdict) {
	if s.cfg.BackhaulRate <= 0 {
		why = bidding.NoBackhaul
	}
	s.endPull(s.pull(id), why)
}

// KeepSourced ends the pulls of the chunks that have no source any more, so that their tablets hear of it now.
func (s *Scheduler) KeepSourced(hasSource func(chunk.ID) bool) {
	for _, p := range slices.Clone(s.pulls) {
		if hasSource(p.chunk) {
			continue
		}
		s.PullEnded(p.chunk, false)
		if p.started {
			s.next.Abandoned = append(s.next.Abandoned, p.chunk)
		}
	}
}

// Queues reports whether a tablet waits for a pull that has yet to get a source, of a chunk that matches.
func (s *Scheduler) Queues(matches func(chunk.ID) bool) bool {
	return slices.ContainsFunc(s.pulls, func(p *pull) bool { return p.worth > 0 && !p.ready && matches(p.chunk) })
}

// withdrawUnpullable refuses the relays that a slower link has no time for, even at best. Their tablets
// hear of it now, and not at their deadlines, and the relays behind them can still be on time.
func (s *Scheduler) withdrawUnpullable(now float64) {
	if !s.link.changed || s.cfg.BackhaulRate <= 0 {
		return
	}
	s.link.changed = false
	best := s.viewerRate() / (1 - s.link.doubt)
	for i, end := 0, now; i < len(s.pulls); {
		p := s.pulls[i]
		done := end + p.left/best
		late := slices.IndexFunc(s.jobs, func(j *job) bool { return j.pull == p && done+leastSendTime(j) > j.deadline+guard })
		if late < 0 {
			i, end = i+1, done
		} else {
			s.withdraw(s.jobs[late], bidding.BackhaulBusy)
		}
	}
}

// HoldsUp reports whether the backhaul is idle until a pull has a source, while others wait behind it.
func (s *Scheduler) HoldsUp(id chunk.ID) bool {
	isFirst := len(s.link.listed) > 0 && s.link.listed[0].chunk == id
	waits := func(p *pull) bool { return p.chunk != id && !p.isKept() }
	return isFirst && slices.ContainsFunc(s.pulls, waits) && !slices.ContainsFunc(s.pulls, (*pull).canRun)
}
