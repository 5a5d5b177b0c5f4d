package serve

import (
	"math"
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/flow"
)

// A job is an admitted request.
type job struct {
	ticket          Ticket
	guest           *guest
	chunk           chunk.ID
	size, left      float64
	deadline, leave float64
	worth           float64
	passed          bool            // its bytes were pulled for viewers
	prefetched      bool            // they are here for all who come by
	pull            *pull           // the bytes that it waits for, if any
	slack           float64         // set by timeRadio
	displaced       bidding.Verdict // scratch of admit: why it would be withdrawn
}

func (s *Scheduler) job(ticket Ticket) *job {
	for _, j := range s.jobs {
		if j.ticket == ticket {
			return j
		}
	}
	return s.leftoverJob(ticket)
}

func (s *Scheduler) newJob(fields job) *job {
	var j *job
	if n := len(s.idle); n > 0 {
		j, s.idle = s.idle[n-1], s.idle[:n-1]
	} else {
		j = new(job)
	}
	*j = fields
	j.guest.jobs++
	at := len(s.jobs)
	for at > 0 && s.jobs[at-1].deadline > j.deadline {
		at--
	}
	s.jobs = slices.Insert(s.jobs, at, j)
	return j
}

func (s *Scheduler) dropJob(j *job) {
	at := slices.Index(s.jobs, j)
	s.jobs = slices.Delete(s.jobs, at, at+1)
	j.guest.jobs--
	if j.pull != nil {
		s.keep(j.pull)
		s.rebid(j.pull)
	}
	s.idle = append(s.idle, j)
}

func (s *Scheduler) withdraw(j *job, why bidding.Verdict) {
	s.next.Withdrawn = append(s.next.Withdrawn, Withdrawal{j.ticket, why})
	s.dropJob(j)
}

// sendTime is the longest that the rest of a job should take with its link to itself.
func sendTime(j *job) float64 { return j.left / j.guest.sure }

// leastSendTime is the least that it can take.
func leastSendTime(j *job) float64 { return j.left / j.guest.peak }

// timeRadio gives each job its slack if all were sent in order of deadline. A job waits for other
// tablets' airtime on all the radio's streams, for its own tablet's on one, and for the machine to supply them all.
func (s *Scheduler) timeRadio(now float64) {
	for _, j := range s.jobs {
		j.guest.queued = 0
		s.estimate(now, j.guest)
	}
	others, supplying, supplyRate := 0.0, 0.0, s.supply.rate(now)
	for _, j := range s.jobs {
		if !j.stands() {
			j.slack = math.Inf(1)
			continue
		}
		own := sendTime(j)
		j.guest.queued += own
		j.slack = j.deadline - now - max(others/s.streams+own, j.guest.queued, supplying+j.left/supplyRate)
		if !j.guest.crawling {
			others += own
			supplying += j.left / supplyRate
		}
	}
}

// radioFits reports whether the new job, and all that it goes ahead of, can be on time.
func (s *Scheduler) radioFits(now float64, added *job) bool {
	s.timeRadio(now)
	others := func(j *job) bool { return !j.guest.crawling && j.stands() }
	if added.guest.crawling && slices.ContainsFunc(s.jobs, others) { // Airtime that nobody else wants can't be promised.
		return false
	}
	return !slices.ContainsFunc(s.jobs[slices.Index(s.jobs, added):], func(j *job) bool { return j.slack < 0 && (j == added || !j.guest.crawling) })
}

// tolerance is how late a job may end: a send that is nearly over is quicker to finish than to fetch again.
const tolerance = 0.25

// withdrawLate refuses the jobs that could not be on time even with the links to themselves.
func (s *Scheduler) withdrawLate(now float64) {
	for i := 0; i < len(s.jobs); {
		j := s.jobs[i]
		end := now + leastSendTime(j) - tolerance
		switch {
		case j.pull != nil && s.cfg.BackhaulRate <= 0:
			s.withdraw(j, bidding.NoBackhaul)
		case j.pull != nil && end+j.pull.left/s.cfg.BackhaulRate*(1-s.link.doubt) > j.deadline:
			s.withdraw(j, bidding.BackhaulBusy)
		case end > j.deadline:
			s.withdraw(j, bidding.RadioBusy)
		default:
			i++
		}
	}
}

// grantRadio serves the jobs that are short of slack by deadline, and the rest by what a second of
// airtime gains. It serves few tablets at full speed, since half a chunk is of no use.
func (s *Scheduler) grantRadio(now float64) {
	s.timeRadio(now)
	for _, j := range s.jobs {
		j.guest.sending = false
		if j.slack <= guard {
			s.wakeBy(now, min(max(j.deadline, now+guard), j.deadline+tolerance/2))
		} else {
			s.wakeBy(now, now+j.slack-guard/2)
		}
	}
	s.sending = s.sending[:0]
	waiting, extra := s.nextSend(), s.trialSends(now)
	for waiting != nil && len(s.sending) < s.mostSends(now, extra) {
		waiting.guest.sending = true
		if waiting.guest.faded { // It takes no airtime, and its turn is there when it is back.
			s.next.Sends = append(s.next.Sends, Send{waiting.ticket, waiting.guest.rate})
		} else {
			s.sending = append(s.sending, waiting)
		}
		waiting = s.nextSend()
	}
	s.timeShare = min(s.streams/float64(len(s.sending)), 1)
	s.meter.radio = 0
	for _, j := range s.sending {
		s.meter.radio += s.timeShare / s.streams
		s.meter.radios.now.served[flow.Level(j.worth)] += float32(s.timeShare / s.streams)
		s.next.Sends = append(s.next.Sends, Send{j.ticket, j.guest.rate * s.timeShare})
		if waiting != nil && s.pattern.doubt() > steadyDoubt {
			s.wakeBy(now, now+j.guest.checkAfter(now))
		}
	}
}

// checkAfter gives how long a guest may keep the radio from others before its rate is looked at again.
func (g *guest) checkAfter(now float64) float64 {
	if now > g.sampled+sampleLife/2 {
		return probeSeconds
	}
	return recheckSeconds
}

// mostSends gives how many tablets may be sent to at once. A last part of a stream is used too,
// though it slows the others, unless that would make one of them late.
func (s *Scheduler) mostSends(now float64, extra int) int {
	if s.cfg.FairAirtime {
		return mostJobs
	}
	most := max(math.Ceil(s.streams)+float64(extra), 1)
	if s.supplyIsTight(now) {
		return len(s.sending)
	}
	for _, j := range s.sending {
		if now+sendTime(j)*most/s.streams > j.deadline && now+sendTime(j) <= j.deadline {
			return int(min(s.streams, most))
		}
	}
	return int(most)
}

// nextSend gives the job that gains most, among those that are due no later than the first that is
// short of slack. All of those must go before that one's deadline, so their order is free.
func (s *Scheduler) nextSend() (best *job) {
	most := -1.0
	for _, j := range s.jobs {
		if j.pull == nil && !j.guest.sending && j.left > 0 && j.gain() > most {
			best, most = j, j.gain()
		}
		if j.slack <= guard && !j.guest.crawling && most > 0 {
			break
		}
	}
	return best
}

// gain is what a second of airtime is worth to a job.
func (j *job) gain() float64 {
	if j.guest.crawling {
		return 0
	}
	gain := j.worth * j.size / j.left * j.guest.merit
	if j.passed && !j.prefetched {
		gain *= passedBonus
	}
	return gain
}
