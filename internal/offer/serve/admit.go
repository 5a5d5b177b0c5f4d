package serve

import "velmora.example/roadside.git/internal/model/bidding"

const (
	// A radio's queue holds about radioQueue seconds of the highest bids, and a backhaul's backhaulQueue. What is
	// further back would not be reached within a contact, and only keeps out a later, higher bid.
	radioQueue    = 6.0
	backhaulQueue = 30.0
	// A floor takes the place of admitted requests that bid this many times less.
	displaceAt = 3.0
)

// admit decides on a job that has just been queued. For a floor it withdraws better pictures, cheapest first,
// but only if that gets it in.
func (s *Scheduler) admit(now float64, j *job, held, floor bool) bidding.Verdict {
	verdict := s.auction(now, j, held)
	if verdict != bidding.Admitted {
		return verdict
	}
	var losers []*job
	verdict = s.fit(now, j, held, floor)
	for floor && (verdict == bidding.RadioBusy || verdict == bidding.BackhaulBusy) {
		loser := s.cheapestAhead(j, verdict)
		if loser == nil {
			break
		}
		loser.displaced = verdict
		losers = append(losers, loser)
		verdict = s.fit(now, j, held, floor)
	}
	for _, loser := range losers {
		if verdict == bidding.Admitted {
			s.withdraw(loser, loser.displaced)
		}
		loser.displaced = bidding.Admitted
	}
	return verdict
}

// stands reports a job that admit has not picked to make way.
func (j *job) stands() bool { return j.displaced == bidding.Admitted }

// makesWay reports a pull whose jobs admit has all picked.
func (s *Scheduler) makesWay(p *pull) (picked bool) {
	for _, j := range s.jobs {
		if j.pull == p && j.stands() {
			return false
		}
		picked = picked || j.pull == p
	}
	return picked
}

func (s *Scheduler) fit(now float64, j *job, held, floor bool) bidding.Verdict {
	switch {
	case !s.radioFits(now, j):
		return bidding.RadioBusy
	case held:
		return bidding.Admitted
	}
	return s.relay(now, j, floor)
}

// auction refuses a job that higher bids leave no time for. Its deadline would otherwise put it ahead of them.
func (s *Scheduler) auction(now float64, j *job, held bool) bidding.Verdict {
	var airtime, pulling float64
	supplyRate := s.supply.rate(now)
	for _, other := range s.jobs {
		if other.worth <= j.worth || other.guest == j.guest {
			continue
		}
		if other.pull != nil {
			pulling += s.pullTime(other.pull)
		} else if !other.guest.crawling {
			airtime += max(other.left/max(other.guest.peak, 1)/s.streams, other.left/supplyRate)
		}
	}
	within := j.deadline - now
	switch {
	case airtime > radioQueue || !held && pulling > backhaulQueue:
		return bidding.Outbid
	case 2*airtime > within: // Their tablets keep two requests open, and ask for more.
		return bidding.RadioBusy
	case !held && pulling > within:
		return bidding.BackhaulBusy
	}
	return bidding.Admitted
}

// cheapestAhead gives the job with the lowest bid, far below j's, that stands in its way on a link.
func (s *Scheduler) cheapestAhead(j *job, link bidding.Verdict) *job {
	const near = 4
	return s.cheapest(j.worth, func(other *job) bool {
		return other.stands() && other.deadline < j.deadline+near && (link == bidding.RadioBusy || other.pull != nil)
	})
}

// cheapest gives the job with the lowest bid of those that are picked, if that is far below a worth.
func (s *Scheduler) cheapest(worth float64, picks func(*job) bool) (cheapest *job) {
	for _, j := range s.jobs {
		if j.worth*displaceAt < worth && (cheapest == nil || j.worth < cheapest.worth) && picks(j) {
			cheapest = j
		}
	}
	return cheapest
}
