package serve

import (
	"math"
	"slices"

	"velmora.example/roadside.git/internal/model/bidding"
)

// An idle request is for a tablet's stock. It gets only the airtime and the backhaul that viewers, staging and filling
// leave over, and it is promised nothing. So it waits in a line of its own, which no other decision and no load counts.

// idler stands for the tablets of that line. What is pulled for them is staged for it.
const idler = prefetcher - 1

const (
	// The line has so many requests, and so many of them may be pulled. A street's links have the least: a longer line would
	// not be reached within a contact, and two pulls keep the backhaul from idling between them.
	leastIdleJobs, mostIdleJobs   = 8, 64
	leastIdlePulls, mostIdlePulls = 2, 32
	// A depot's faster links have as many chunks of usualChunk bytes as they carry in so many seconds.
	idleJobSeconds, idlePullSeconds = 1, 0.5
	usualChunk                      = 3e6
	// Above busyShare of a link's time, the gaps between viewers are too short for a chunk.
	busyShare = 0.9
)

func (s *Scheduler) idleJobs() int {
	rate := s.pattern.overall.value * s.streams
	return int(min(max(rate*idleJobSeconds/usualChunk, leastIdleJobs), mostIdleJobs))
}

func (s *Scheduler) idlePulls() int {
	return int(min(max(s.cfg.BackhaulRate*idlePullSeconds/usualChunk, leastIdlePulls), mostIdlePulls))
}

// IdleVerdict gives what Ask would say to an idle request, as far as the links go. held says whether the chunk is stored.
func (s *Scheduler) IdleVerdict(now float64, held bool) bidding.Verdict {
	s.meter.advance(now)
	switch {
	case len(s.leftover) >= s.idleJobs() || s.meter.radios.servedFrom(0) > busyShare || s.disk.shunned:
		return bidding.RadioBusy
	case !held && (!s.backhaulIsIdle() || len(s.pulls) >= s.idlePulls()):
		return bidding.BackhaulBusy
	}
	return bidding.Admitted
}

func (s *Scheduler) askIdle(now float64, ticket Ticket, tablet bidding.Tablet, r bidding.Request, size int64, placed bool) bidding.Verdict {
	held := placed || s.spare.Has(r.Chunk)
	isComing := !held && s.pull(r.Chunk) != nil
	verdict := s.IdleVerdict(now, held || isComing)
	if verdict == bidding.Admitted && !held && !isComing {
		verdict = s.pullIdly(r, float64(size))
	}
	if verdict != bidding.Admitted {
		return verdict
	}
	g := s.guest(now, tablet)
	g.idleJobs++
	s.leftover = append(s.leftover, &job{
		ticket: ticket, guest: g, chunk: r.Chunk, size: float64(size), left: float64(size - r.From), deadline: now + float64(r.Within), passed: !placed,
	})
	return verdict
}

func (s *Scheduler) pullIdly(r bidding.Request, size float64) bidding.Verdict {
	if !r.Relay {
		return bidding.NotHeld
	}
	verdict := s.canPull(size)
	if verdict == bidding.Admitted {
		p := s.newPull(r.Chunk, size)
		p.stagedFor, p.stagedUntil = idler, math.Inf(1)
		p.stagedWorth, p.reuse = clampWorth(0), 0
	}
	return verdict
}

func (p *pull) isIdle() bool { return p.stagedFor == idler && p.worth == 0 }

func (s *Scheduler) backhaulIsIdle() bool {
	isWanted := func(p *pull) bool { return !p.isIdle() }
	return s.fill == NoFill && len(s.prefetch) == 0 && !slices.ContainsFunc(s.pulls, isWanted)
}

// PullsIdly reports a backhaul that is in use only because nothing else wants it.
func (s *Scheduler) PullsIdly() bool { return len(s.pulls) > 0 && s.backhaulIsIdle() }

// restLeftover comes before the links are shared out anew. It ends the idle pulls if anything else wants the backhaul.
func (s *Scheduler) restLeftover() {
	for _, j := range s.leftover {
		j.guest.sending = false
	}
	if !slices.ContainsFunc(s.pulls, (*pull).isIdle) || s.backhaulIsIdle() {
		return
	}
	for _, p := range s.pulls {
		if p.stagedFor == idler {
			p.stagedUntil = 0
		}
	}
}

// grantLeftover gives the streams that no viewer has to the idle requests that are nearest their ends.
func (s *Scheduler) grantLeftover(now float64) {
	if s.PullsIdly() {
		s.meter.backhaul, s.meter.price = 0, 0
		s.meter.backhauls.clear()
		for i := range s.next.Pulls {
			s.next.Pulls[i].Slack = 0 // So it goes to the origin. A neighbour's uplink could not be taken back for a viewer.
		}
	}
	s.withdrawLeftover(now)
	for streams := len(s.sending); len(s.leftover) > 0 && float64(streams+1) <= s.streams && !s.supplyIsTight(now); {
		j := s.nextLeftover(now)
		if j == nil {
			return
		}
		j.guest.sending = true
		s.next.Sends = append(s.next.Sends, Send{j.ticket, j.guest.rate})
		s.wakeBy(now, now+sampleLife)
		if !j.guest.faded {
			streams++
		}
	}
}

func (s *Scheduler) withdrawLeftover(now float64) {
	for _, j := range slices.Backward(s.leftover) {
		why := bidding.RadioBusy
		isLost := j.passed && !s.spare.Has(j.chunk) && s.pull(j.chunk) == nil
		if isLost {
			why = bidding.BackhaulBusy
		}
		if isLost || now >= j.deadline {
			s.finishLeftover(j.ticket)
			s.next.Withdrawn = append(s.next.Withdrawn, Withdrawal{j.ticket, why})
		} else {
			s.wakeBy(now, j.deadline)
		}
	}
}

func (s *Scheduler) nextLeftover(now float64) (best *job) {
	for _, j := range s.leftover {
		s.estimate(now, j.guest)
		canGo := !j.guest.sending && j.left > 0 && (!j.passed || s.spare.Has(j.chunk))
		if canGo && (best == nil || j.guest.rate/j.left > best.guest.rate/best.left) {
			best = j
		}
	}
	return best
}

func (s *Scheduler) leftoverJob(ticket Ticket) *job {
	for _, j := range s.leftover {
		if j.ticket == ticket {
			return j
		}
	}
	return nil
}

// finishLeftover ends an idle request, if the ticket is one's. Its pull goes on, for the next tablet.
func (s *Scheduler) finishLeftover(ticket Ticket) {
	j := s.leftoverJob(ticket)
	if j != nil {
		j.guest.idleJobs--
		s.leftover = slices.DeleteFunc(s.leftover, func(other *job) bool { return other == j })
	}
}
