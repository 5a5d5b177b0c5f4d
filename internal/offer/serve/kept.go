package serve

import (
	"cmp"
	"math"
	"slices"
)

// A tablet whose relay was withdrawn, or that has put it off for an overdue chunk, often asks for it again. So a pull outlives
// its last request for a while, and its bytes need not come twice. It is staged meanwhile, and gets none of the link.
// journal/far-relays.md has what that gains.

const (
	// latecomer stands for the tablet that may yet ask.
	latecomer   = idler - 1
	keepSeconds = 5.0
)

func (p *pull) isKept() bool { return p.stagedFor == latecomer && p.worth == 0 }

func (p *pull) canRun() bool { return p.ready && !p.isKept() }

// keep is for a pull that is losing a request.
func (s *Scheduler) keep(p *pull) {
	if s.cfg.KeepsPulls && p.left < p.size && p.stagedWorth == 0 {
		p.stagedFor, p.stagedWorth, p.stagedUntil = latecomer, clampWorth(0), math.Inf(1)
	}
}

// timeKept says until when pulls are kept, since a request ends with no word of the time. None is kept in another's room.
func (s *Scheduler) timeKept(now float64) {
	for _, p := range s.pulls {
		if p.stagedFor != latecomer || p.stagedWorth == 0 {
			continue
		}
		p.stagedUntil = min(p.stagedUntil, now+keepSeconds)
		largest := slices.MaxFunc(s.pulls, func(a, b *pull) int { return cmp.Compare(a.size, b.size) })
		if another := (&pull{size: largest.size}); !p.isKept() || s.roomFor(another) != another {
			p.stagedUntil = now
		} else {
			s.wakeBy(now, p.stagedUntil)
		}
	}
}
