package serve

import (
	"cmp"
	"math"
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/flow"
)

// repairWorth is what urgent repair and pressed fill bid against early relay and staging. Nearly all the bytes that a higher
// bid could take are below it, and the few above it are those that keep chunks from being late. journal/steps.md has the trials.
const repairWorth = 0.1

// A pull fetches one chunk over the backhaul, for all who wait for it.
type pull struct {
	chunk      chunk.ID
	size, left float64
	started    bool
	passes     bool // through memory, and not to the disk
	ready      bool // its source is waiting to send
	opening    bool // of a view, for which a passenger is waiting
	// most is the bytes a second that its source can give, or 0 while that is not known.
	most float64

	// From its jobs: the earliest deadline (+Inf without any), their worth, the last to leave.
	deadline, worth, leave float64

	// From staging.
	stagedFor   bidding.Tablet
	stagedWorth float64
	stagedUntil float64
	// reuse is its worth to later tablets.
	reuse float64
}

func (s *Scheduler) pull(id chunk.ID) *pull {
	for _, p := range s.pulls {
		if p.chunk == id {
			return p
		}
	}
	return nil
}

func (s *Scheduler) newPull(id chunk.ID, size float64) *pull {
	p := &pull{chunk: id, size: size, left: size, deadline: math.Inf(1)}
	if s.reuse != nil {
		p.reuse = s.reuse(id)
	}
	s.pulls = append(s.pulls, p)
	return p
}

// canPull gives the reason why one more chunk can't be pulled at all, or Admitted.
func (s *Scheduler) canPull(size float64) bidding.Verdict {
	switch {
	case s.cfg.BackhaulRate <= 0:
		return bidding.NoBackhaul
	case size > float64(s.cfg.SpareRoom), s.disk.shunned && size > chunk.PassingBytes:
		return bidding.NoRoom
	case len(s.pulls) >= mostPulls:
		return bidding.BackhaulBusy
	}
	return bidding.Admitted
}

// relay joins a job to a pull of its chunk, if that and all later pulls can still be on time.
// Any but an opening must also leave room for one, unless it is first in line.
func (s *Scheduler) relay(now float64, j *job, opening bool) bidding.Verdict {
	if j.pull = s.pull(j.chunk); j.pull == nil {
		if verdict := s.canPull(j.size); verdict != bidding.Admitted {
			return verdict
		}
		j.pull = s.newPull(j.chunk, j.size)
	} else if j.pull.size != j.size { // One of the two has the size on a tablet's word, and will be withdrawn.
		return bidding.BackhaulBusy
	}
	s.rebid(j.pull)
	end := now
	if first := s.roomFor(j.pull); first == nil {
		end += sendTime(j) // The room is taken by chunks that are about to be sent.
	} else if first != j.pull && (!opening || s.yieldsToOpening() == nil) {
		end += s.pullTime(first)
	}
	for i, p := range s.pulls {
		if opening && s.makesWay(p) {
			continue
		}
		latest := p.deadline
		if !opening && i > 0 {
			latest -= s.headroom(p)
		}
		if end += s.pullTime(p); end > latest && p.deadline >= j.pull.deadline {
			return bidding.BackhaulBusy
		}
	}
	j.pull.opening = j.pull.opening || opening
	return bidding.Admitted
}

// rebid sums up a pull's jobs again, and drops the pull if nobody wants it any more.
func (s *Scheduler) rebid(p *pull) {
	p.deadline, p.worth, p.leave = math.Inf(1), 0, math.Inf(-1)
	for _, j := range s.jobs {
		if j.pull == p {
			send := sendTime(j)
			p.deadline, p.worth, p.leave = min(p.deadline, j.deadline-send), p.worth+j.worth, max(p.leave, j.leave-send)
		}
	}
	if p.worth == 0 && p.stagedWorth == 0 {
		s.dropPull(p)
		if p.started {
			s.next.Abandoned = append(s.next.Abandoned, p.chunk)
		}
		return
	}
	slices.SortStableFunc(s.pulls, func(a, b *pull) int { return cmp.Compare(a.deadline, b.deadline) })
}

func (s *Scheduler) dropPull(p *pull) {
	s.pulls = slices.DeleteFunc(s.pulls, func(q *pull) bool { return q == p })
}

// viewerRate is the backhaul rate that viewers can count on.
func (s *Scheduler) viewerRate() float64 {
	if s.fill != NoFill {
		return s.cfg.BackhaulRate * (1 - s.Floor())
	}
	return s.cfg.BackhaulRate
}

// headroom is the slack that pulls keep, so that a view's opening can go ahead of them.
func (s *Scheduler) headroom(p *pull) float64 { return openings * p.size / s.viewerRate() }

// pullTime is the longest that the rest of a pull should take.
func (s *Scheduler) pullTime(p *pull) float64 {
	if p.started {
		return p.left / s.sureRate()
	}
	return p.left/s.sureRate() + s.latency()
}

// Pulled reports that more of a chunk has arrived over the backhaul.
func (s *Scheduler) Pulled(id chunk.ID, bytes float64) {
	if p := s.pull(id); p != nil {
		p.left = max(p.left-bytes, 0)
		s.meter.pullRate += max(bytes, 0) / s.meter.memory()
	}
}

// PullEnded reports that a pull failed, or that its chunk is verified and stored as spare.
func (s *Scheduler) PullEnded(id chunk.ID, stored bool) {
	p := s.pull(id)
	switch {
	case !stored:
		s.endPull(p, bidding.NoBackhaul)
	case p != nil:
		s.endPull(p, bidding.Admitted)
		s.Keep(id, int64(p.size))
	case !s.spare.Has(id): // It was abandoned just as it ended.
		s.next.Evicted = append(s.next.Evicted, id)
	}
}

// endPull drops a pull, if there is one. Its jobs are withdrawn, unless the verdict is Admitted.
func (s *Scheduler) endPull(p *pull, why bidding.Verdict) {
	if p == nil {
		return
	}
	s.dropPull(p)
	for i := len(s.jobs) - 1; i >= 0; i-- {
		j := s.jobs[i]
		if j.pull != p {
			continue
		}
		j.pull = nil
		if why != bidding.Admitted {
			s.withdraw(j, why)
		}
	}
}

// grantBackhaul gives the link to one pull: by deadline while any is short of slack, and otherwise
// the one that is worth most. Others get what its source can't use. Filling gets its floor and whatever is left.
func (s *Scheduler) grantBackhaul(now float64) {
	s.timeKept(now)
	s.expireStaging(now)
	s.pullPrefetch()
	s.floor.advance(now)
	var best *pull
	bid, end, pressed := 0.0, now, false
	for _, p := range s.pulls {
		end += s.pullTime(p)
		if slack := p.deadline - end - s.headroom(p); slack <= guard {
			pressed = true
		} else {
			s.wakeBy(now, now+slack-guard/2)
		}
		if b := s.bid(now, p); b > bid && !p.isKept() {
			best, bid = p, b
		}
	}
	if pressed {
		best, bid = s.pulls[0], 1
	}
	var keepsRoom bool
	if best != nil {
		best, keepsRoom = s.makeRoomFor(best)
	}
	s.meter.backhaul, s.meter.price = 0, 0
	rate := 0.0
	if best != nil && s.cfg.BackhaulRate > 0 && (s.fill != UrgentFill || bid >= repairWorth) {
		rate = s.grantPulls(now, best, keepsRoom)
	}
	if s.fill != NoFill {
		s.next.FillRate = s.cfg.BackhaulRate - rate
	}
	// Tablets must know what low bids can't have, or they would count on this backhaul.
	if s.fill == UrgentFill && s.cfg.BackhaulRate > 0 {
		s.meter.backhauls.now.served[flow.Level(repairWorth)] += float32(s.next.FillRate / s.cfg.BackhaulRate)
	}
	s.floor.grant(s.fill != NoFill && s.cfg.BackhaulRate > 0, s.next.FillRate/s.cfg.BackhaulRate, s.Floor())
}

// bid is a pull's worth for each byte that is left, less the chance that its tablets will be gone.
func (s *Scheduler) bid(now float64, p *pull) float64 {
	there := min(max(0.5+(p.leave-leaveEarly-now-s.pullTime(p)*(1-s.link.doubt))/(2*stayDoubt), 0.02), 1)
	bid := p.worth*there + p.stagedWorth + p.reuse
	if p.started {
		bid *= stickiness * p.size / max(p.left, 1)
	}
	return bid
}
