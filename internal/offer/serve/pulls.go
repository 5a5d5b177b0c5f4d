package serve

import (
	"cmp"
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/flow"
)

// Enough pulls are open at once to keep the backhaul busy, although sources are slow and take time to begin.
// journal/real-links.md has what that gains.

const (
	// UsualUplink is a neighbour's, in bytes a second.
	UsualUplink = 2.5e6
	// A part of the link below negligible is not worth another pull.
	negligible = 0.125
	// mostOpen pulls keep 100 Mbps busy from usual neighbours at a round trip of 250 ms.
	mostOpen = 16
	// mostGuessed bounds those that are opened on a guess at their sources, which one slow source can mislead.
	mostGuessed = 5
	// shortestLead, in seconds, has a slow source count on a link with no round trip. A pull is due within an instant.
	shortestLead, instant = 1e-3, 1e-6
)

// Fills reports whether a source that gives so many bytes a second keeps a link of the given rate busy.
func Fills(most, rate float64) bool { return most >= (1-negligible)*rate }

// Sourced gives the most bytes a second that a pull's new source can give. It may be +Inf.
func (s *Scheduler) Sourced(id chunk.ID, most float64) {
	p := s.pull(id)
	if p != nil {
		p.most, s.link.source = most, most
	}
}

// Ready reports that a pull has a source whose bytes can come at once, or that it has lost it.
func (s *Scheduler) Ready(id chunk.ID, ready bool) {
	p := s.pull(id)
	if p == nil {
		return
	}
	p.ready = ready
	if !ready {
		p.most = 0
	}
}

// takes gives what a pull can use of a rate.
func (s *Scheduler) takes(p *pull, rate float64) float64 {
	most := cmp.Or(p.most, max(cmp.Or(s.link.source, rate), rate/mostGuessed))
	if Fills(most, rate) {
		return rate
	}
	return most
}

// grantPulls lists the best pull and those to go beside or after it, and gives the rate that they get together.
// With keepsRoom, those are only pulls that have begun.
func (s *Scheduler) grantPulls(now float64, best *pull, keepsRoom bool) float64 {
	s.link.listed = s.link.listed[:0]
	s.list(now, best)
	running := best
	standIn := slices.IndexFunc(s.pulls, (*pull).canRun)
	if !best.ready && standIn >= 0 { // It has the link while the best one looks for a source.
		running = s.pulls[standIn]
		s.list(now, running)
	}
	rate := s.pullRate(now, running)
	for from := now + s.pullTime(running); len(s.link.listed) < min(len(s.pulls), mostOpen) && s.runsDry(now, rate); {
		next := s.bestUnlisted(now)
		if next == nil || s.roomFor(next) != next || keepsRoom && !next.started {
			break
		}
		s.list(from, next)
	}
	s.meter.price = min(running.worth+running.stagedWorth, 1)
	left := s.shareOut(rate, rate, true)
	return rate - s.shareOut(left, rate, false)
}

// list opens a pull, which has the link from the given time on.
func (s *Scheduler) list(from float64, p *pull) {
	s.start(p)
	s.link.listed = append(s.link.listed, p)
	s.next.Pulls = append(s.next.Pulls, Pull{Chunk: p.chunk, Slack: s.slack(from, p), Passes: p.passes})
}

func (s *Scheduler) bestUnlisted(now float64) (best *pull) {
	var highest float64
	for _, p := range s.pulls {
		bid := s.bid(now, p)
		if (best == nil || bid > highest) && !p.isKept() && !slices.Contains(s.link.listed, p) {
			best, highest = p, bid
		}
	}
	return best
}

// runsDry reports whether the listed pulls would leave some of the link idle before a new one could begin to send.
// If not, it asks for a step when they may.
func (s *Scheduler) runsDry(now, rate float64) bool {
	lead := max(1.5*s.latency()+s.link.search, shortestLead)
	// lasting is the rate of those that outlast the lead, and ending the bytes of the others.
	var lasting, ending float64
	wake := s.next.Wake
	for _, p := range s.link.listed {
		takes := s.takes(p, rate)
		beyond := p.left/takes - lead
		if beyond > instant {
			lasting += takes
			wake = min(wake, now+max(beyond, shortestLead)) // One that waits its turn comes no nearer.
		} else {
			ending += p.left
		}
	}
	spare := ending/rate - lead*(1-lasting/rate) // seconds of the link
	switch {
	case Fills(lasting, rate):
	case spare <= 2*instant:
		return true
	default:
		s.wakeBy(now, now+spare)
	}
	s.next.Wake = min(s.next.Wake, wake)
	return false
}

// shareOut gives what is left of a rate to the listed pulls that are ready, or to the others, in their order. It returns the rest.
func (s *Scheduler) shareOut(left, rate float64, ready bool) float64 {
	for i, p := range s.link.listed {
		if p.ready != ready || left <= negligible*rate {
			continue
		}
		granted := min(s.takes(p, rate), left)
		s.next.Pulls[i].Rate = granted
		left -= granted
		s.meter.backhaul += granted / rate
		s.meter.backhauls.now.served[flow.Level(p.worth+p.stagedWorth)] += float32(granted / rate)
	}
	return left
}
