package serve

import (
	"slices"

	"velmora.example/roadside.git/internal/chunk"
)

// A job is an admitted request.
type job struct {
	ticket          Ticket
	guest           *guest
	chunk           chunk.ID
	size, left      float64
	deadline, leave float64
	worth           float64
	pull            *pull   // the bytes that it waits for, if any
	slack           float64 // set by timeRadio
}

// A guest is a tablet with jobs.
type guest struct {
	tablet  Tablet
	jobs    int
	queued  float64 // scratch of timeRadio
	sending bool    // scratch of grantRadio
}

func (s *Scheduler) guest(tablet Tablet) *guest {
	for _, g := range s.guests {
		if g.tablet == tablet {
			return g
		}
	}
	g := &guest{tablet: tablet}
	s.guests = append(s.guests, g)
	return g
}

func (s *Scheduler) job(ticket Ticket) *job {
	for _, j := range s.jobs {
		if j.ticket == ticket {
			return j
		}
	}
	return nil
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
		s.rebid(j.pull)
	}
	s.idle = append(s.idle, j)
}

func (s *Scheduler) withdraw(j *job, why Verdict) {
	s.next.Withdrawn = append(s.next.Withdrawn, Withdrawal{j.ticket, why})
	s.dropJob(j)
}

// timeRadio gives each job its slack if all were sent in order of deadline. A job waits for other
// tablets' bytes at the radio's whole rate, and for its own tablet's at the rate of one link.
func (s *Scheduler) timeRadio(now float64) {
	for _, g := range s.guests {
		g.queued = 0
	}
	all, link := 0.0, s.linkRate()
	for _, j := range s.jobs {
		all += j.left
		j.guest.queued += j.left
		j.slack = j.deadline - now - max((all-j.left)/s.cfg.RadioRate+j.left/link, j.guest.queued/link)
	}
}

func (s *Scheduler) linkRate() float64 { return min(s.cfg.LinkRate, s.cfg.RadioRate) }

// radioFits reports whether the new job, and all that it goes ahead of, can be on time.
func (s *Scheduler) radioFits(now float64, added *job) bool {
	s.timeRadio(now)
	return !slices.ContainsFunc(s.jobs[slices.Index(s.jobs, added):], func(j *job) bool { return j.slack < 0 })
}

// tolerance is how late a job may end: a send that is nearly over is quicker to finish than to fetch again.
const tolerance = 0.25

// withdrawLate refuses the jobs that could not be on time even with the links to themselves.
func (s *Scheduler) withdrawLate(now float64) {
	for i := 0; i < len(s.jobs); {
		j := s.jobs[i]
		end := now + j.left/s.linkRate() - tolerance
		switch {
		case j.pull != nil && s.cfg.BackhaulRate <= 0:
			s.withdraw(j, NoBackhaul)
		case j.pull != nil && end+j.pull.left/s.cfg.BackhaulRate*(1-s.link.doubt) > j.deadline:
			s.withdraw(j, BackhaulBusy)
		case end > j.deadline:
			s.withdraw(j, RadioBusy)
		default:
			i++
		}
	}
}

// grantRadio serves the jobs that are short of slack by deadline, and the rest by worth for each
// byte that is left. It serves few tablets at full speed, since half a chunk is of no use.
func (s *Scheduler) grantRadio(now float64) {
	s.timeRadio(now)
	pressed := 0
	for i, j := range s.jobs {
		if j.slack <= guard {
			pressed = i + 1
			s.wakeBy(now, min(max(j.deadline, now+guard), j.deadline+tolerance/2))
		} else {
			s.wakeBy(now, now+j.slack-guard/2)
		}
	}
	for _, g := range s.guests {
		g.sending = false
	}
	free := s.cfg.RadioRate
	clear(s.meter.radioTaken[:])
	for free > 0 {
		j := s.nextSend(pressed)
		if j == nil {
			break
		}
		rate := min(free, s.cfg.LinkRate)
		free -= rate
		take(&s.meter.radioTaken, j.worth, rate/s.cfg.RadioRate)
		j.guest.sending = true
		s.next.Sends = append(s.next.Sends, Send{j.ticket, rate})
	}
	s.meter.radio = 1 - free/s.cfg.RadioRate
}

func (s *Scheduler) nextSend(pressed int) (best *job) {
	for i, j := range s.jobs {
		switch {
		case j.pull != nil || j.guest.sending || j.left <= 0:
		case i < pressed:
			return j
		case best == nil || j.worth*j.size/j.left > best.worth*best.size/best.left:
			best = j
		}
	}
	return best
}
