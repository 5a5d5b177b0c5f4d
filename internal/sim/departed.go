package sim

import (
	"math"
	"slices"

	"velmora.example/roadside.git/internal/offer/serve"
)

// quietSample is the seconds of a turn without an arrival that an access point measures as a rate of 0.
const quietSample = 0.3

// An orphan is an admitted request whose vehicle has left without a word. Until the access point
// notices the silence, it still takes its turn on the radio, and its pull goes on.
type orphan struct {
	ticket serve.Ticket
	endsAt float64
	// sampleAt is when its link is next measured, or +Inf while it has no grant.
	sampleAt float64
	// fadesAt is when its airtime goes to others. It is +Inf before its first grant, and afterwards.
	fadesAt float64
	faded   bool
}

// orphanSends ends a leaving vehicle's sends for the vehicle, but not for the scheduler.
func (s *station) orphanSends(k *worker, now float64, v *vehicle) {
	for i := len(s.sends) - 1; i >= 0; i-- {
		if s.sends[i].vehicle == v {
			t := s.take(k, i)
			t.deliver(k, now)
			s.orphans = append(s.orphans, orphan{ticket: t.ticket, endsAt: now + silence, sampleAt: math.Inf(1), fadesAt: math.Inf(1)})
		}
	}
}

func (s *station) grantOrphans(now float64, granted []serve.Send) {
	for i := range s.orphans {
		o := &s.orphans[i]
		if slices.ContainsFunc(granted, func(g serve.Send) bool { return g.Ticket == o.ticket }) {
			o.sampleAt = min(o.sampleAt, now+quietSample)
			if !o.faded {
				o.fadesAt = min(o.fadesAt, now+serve.FadeSeconds)
			}
		} else {
			o.sampleAt = math.Inf(1)
		}
	}
}

// fadedAmong counts the grants that take no airtime.
func (s *station) fadedAmong(granted []serve.Send) (count int) {
	for _, g := range granted {
		if slices.ContainsFunc(s.orphans, func(o orphan) bool { return o.ticket == g.Ticket && o.faded }) {
			count++
		}
	}
	return count
}

// missOrphans tells the scheduler what the daemon would have found out by now.
func (s *station) missOrphans(now float64) {
	for i := len(s.orphans) - 1; i >= 0; i-- {
		o := &s.orphans[i]
		switch {
		case now >= o.endsAt:
			s.dropOrphan(o.ticket)
		case now >= o.fadesAt:
			s.scheduler.Faded(o.ticket, true)
			o.fadesAt, o.faded, s.stale = math.Inf(1), true, true
		case now >= o.sampleAt:
			s.scheduler.Carried(now, o.ticket, 0, quietSample)
			o.sampleAt, s.stale = now+quietSample, true
		}
	}
}

// dropOrphan reports whether the ticket was an orphan's.
func (s *station) dropOrphan(ticket serve.Ticket) bool {
	at := slices.IndexFunc(s.orphans, func(o orphan) bool { return o.ticket == ticket })
	if at < 0 {
		return false
	}
	s.scheduler.Finish(ticket)
	s.orphans, s.stale = slices.Delete(s.orphans, at, at+1), true
	return true
}
