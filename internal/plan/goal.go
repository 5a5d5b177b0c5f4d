package plan

import (
	"cmp"
	"fmt"
	"slices"

	"velmora.example/roadside.git/internal/base/parallel"
	"velmora.example/roadside.git/internal/model/placement"
)

// A new plan for the same tracks and disks must cut the miss share by leastGain, and by gainForAll
// times the share of all placed bytes that it moves.
const leastGain, gainForAll = 0.001, 0.015

// mostRegret is the miss share that a large change may give up, to move fewer bytes. It keeps the
// result within a point of a plan from nothing, unless that takes over mostSlower times the bytes.
const mostRegret, mostSlower = 0.009, 1.5

// between has the steps of inertia from firm to loose.
var between = []inertia{{moveCost: 6, doubt: 3}, {moveCost: 4, doubt: 2}}

// In a large change, no access point is asked for more than evenness times the mean time of its
// backhaul, unless more than mostUneven of them would be: then the change is uneven by nature.
const evenness, mostUneven, largeChange = 1.1, 0.1, 0.05

// A higher cut-off drops copies in place too, so holding an access point back takes at most this part of what it has.
const mostHeldBack = 0.25

// option is a plan that the city could move to.
type option struct {
	*placement.Placement
	miss float64
	// moved is the bytes that it needs, over those that are placed now.
	moved float64
	// Its bytes take about so many seconds to roll out. For want of time, it leaves out the deferred ones.
	bytes, deferred int64
	seconds         float64
}

// beats reports whether an option's gain over another pays for its further bytes.
func (o option) beats(other option) bool {
	return other.miss-o.miss >= leastGain+gainForAll*max(o.moved-other.moved, 0)
}

// goal gives the plan that a chain is to end in, which is now itself if none is worth the move.
func (s *start) goal(now option, change Change) (option, error) {
	if back := change.Back; back != nil {
		if back.Table.InChain() {
			return now, fmt.Errorf("placement %s is the middle of a chain, so it is no plan to go back to", back.Number)
		}
		back, err := s.inherit(back, Fleet{})
		if err != nil {
			return now, err
		}
		p, err := s.refitted(back, change.Resized)
		if err != nil {
			return now, err
		}
		return option{Placement: p, miss: s.missAtEnd(s.withLeftOut(p))}, nil
	}
	quick, err := s.option(change.inertia(), change.SingleSwitch)
	if err != nil {
		return now, err
	}
	outdated := change.Resized || s.outdated(quick.Placement)
	owed := outdated || change.Announced || s.frees(quick.Placement)
	best := now
	if owed || quick.beats(now) {
		best = quick
	}
	if !change.inTime(best) {
		best, err = s.affordable(quick, change)
		if !owed && best.miss >= now.miss {
			return now, err
		}
		return best, err
	}
	// A few new titles or disks get the quickest change, and so does a single switch, which is short
	// of room. The next re-plan can polish it.
	if change.Rest || outdated && (quick.moved < largeChange || change.SingleSwitch) {
		return best, nil
	}
	thorough, err := s.option(loose, change.SingleSwitch)
	if err != nil {
		return now, err
	}
	if outdated {
		return s.quickest(quick, thorough, change)
	}
	return s.polished(best, thorough, change)
}

// missAtEnd estimates the miss share at the end of a chain to a plan. Sites that are down add nothing to that.
func (s *start) missAtEnd(p *placement.Placement) float64 {
	end := p.Clone()
	copy(end.Unconfirmed, s.now.Unconfirmed)
	return s.missShare(end)
}

// inertia gives that of the quickest plan.
func (c Change) inertia() inertia {
	stay := firm
	stay.catchUp = c.Rest
	return stay
}

// polished gives the plan with the least inertia that is in time, if it beats the best so far.
func (s *start) polished(best, thorough option, change Change) (_ option, err error) {
	next := thorough
	for _, stay := range slices.Backward(between) {
		if change.inTime(next) || !next.beats(best) {
			break
		}
		next, err = s.option(stay, change.SingleSwitch)
		if err != nil {
			return best, err
		}
	}
	if change.inTime(next) && next.beats(best) {
		return next, nil
	}
	return best, nil
}

// quickest gives the plan with the most inertia that misses at most mostRegret more than the
// thorough one. If that would move too much or take too long, it gives the quick one, which has the most.
func (s *start) quickest(quick, thorough option, change Change) (_ option, err error) {
	tooSlow := func(o option) bool { return o.moved > mostSlower*quick.moved || !change.inTime(o) }
	next := quick
	for _, stay := range between {
		if next.miss <= thorough.miss+mostRegret || tooSlow(next) {
			break
		}
		if next, err = s.option(stay, false); err != nil {
			return quick, err
		}
	}
	if next.miss > thorough.miss+mostRegret {
		next = thorough
	}
	if tooSlow(next) {
		return quick, nil
	}
	return next, nil
}

func (s *start) option(stay inertia, single bool) (option, error) {
	return s.optionWithin(nil, stay, single)
}

// optionWithin puts no more on each disk than its limit, if there are any.
func (s *start) optionWithin(limits []int64, stay inertia, single bool) (option, error) {
	p, err := s.plan(Fleet{Active: s.now, Down: s.fleet.Down, Away: s.fleet.Away, limits: limits, forCrowds: s.fleet.forCrowds}, stay)
	if err != nil {
		return option{}, err
	}
	return s.optionOf(p, stay != loose, single), nil
}

// optionOf weighs up a plan. It first holds back the access points that would keep a single switch from fitting, and
// if it is to even them out, those that would be filling long after the rest.
func (s *start) optionOf(p *placement.Placement, even, single bool) option {
	diff := placement.NewDiff(s.now.Table, p.Table, s.track)
	bytes := s.incoming(p, diff)
	moved := float64(sum(bytes)) / float64(max(sum(s.used), 1))
	if even && moved >= largeChange && moved < 1 {
		s.even(p, diff, bytes)
	}
	if single {
		s.holdBack(p, diff, s.incoming(p, diff), s.linkRoom)
	}
	seconds := chainOverhead * s.fillSeconds(bytes)
	return option{Placement: p, miss: s.missAtEnd(p), moved: moved, bytes: sum(bytes), seconds: seconds}
}

// incoming gives the bytes that each reachable access point lacks of a plan.
func (s *start) incoming(p *placement.Placement, diff *placement.Diff) []int64 {
	return parallel.Map(len(p.Shares), func(ap int) int64 {
		if s.now.Unconfirmed[ap] {
			return 0
		}
		return diff.Bytes(s.now.Shares[ap], p.Shares[ap])
	})
}

// even holds back the few access points that a release would keep filling long after the rest.
func (s *start) even(goal *placement.Placement, diff *placement.Diff, bytes []int64) {
	rates := 0.0
	for ap, n := range bytes {
		if n > 0 {
			rates += cmp.Or(s.in.APs[ap].Backhaul, 1)
		}
	}
	seconds := evenness * float64(sum(bytes)) / max(rates, 1e-9)
	s.holdBack(goal, diff, bytes, func(ap int) int64 {
		// One that is new, wiped or enlarged, or has missed a release, needs all that it is given.
		if s.returned[ap] || float64(s.used[ap]) < (1-2*DefaultReserve)*float64(s.capacity[ap]) {
			return bytes[ap]
		}
		return int64(seconds * cmp.Or(s.in.APs[ap].Backhaul, 1))
	})
}

// holdBack raises the cut-offs of the access points that would fetch more than their limit, if they
// are few. Their disks stay a little short of full, until a later plan.
func (s *start) holdBack(goal *placement.Placement, diff *placement.Diff, incoming []int64, limit func(ap int) int64) {
	fits := func(ap int, share *placement.Share) bool {
		return s.now.Unconfirmed[ap] || diff.Bytes(s.now.Shares[ap], share) <= limit(ap)
	}
	var over []int
	for ap, bytes := range incoming {
		if !s.now.Unconfirmed[ap] && bytes > limit(ap) {
			over = append(over, ap)
		}
	}
	if float64(len(over)) > mostUneven*float64(len(goal.Shares)) {
		return
	}
	lanes := s.model.lanes(goal.Table)
	parallel.For(len(over), func(i int) {
		ap := over[i]
		least := (1 - mostHeldBack) * float64(min(held(lanes, goal.Planned[ap]), s.used[ap]))
		for by := float32(raiseStep); by <= 2*levelsPerOctave && !fits(ap, goal.Shares[ap]); by += raiseStep {
			smaller := placement.NewShare(goal.Table, raised(goal.Planned[ap].Cuts(), by), nil)
			if float64(held(lanes, smaller)) < least {
				break
			}
			goal.Shares[ap] = smaller
		}
		goal.Planned[ap] = goal.Shares[ap]
	})
}

// outdated reports whether the active plan is for other tracks or other disks than the input's: it
// overfills a disk, puts on one under half of what the next plan would, has no lanes for its rungs, or is only a step.
func (s *start) outdated(next *placement.Placement) bool {
	nextLanes := s.model.lanes(next.Table)
	for ap, planned := range s.now.Planned {
		bytes := held(s.lanes, planned)
		if bytes > s.capacity[ap] || 2*bytes < held(nextLanes, next.Shares[ap]) {
			return true
		}
	}
	otherTracks := s.renamed || s.regrouped(next.Table) || !s.lists(s.now.Table)
	return otherTracks || s.now.Table.Rises() || next.Table.HasRungs() && !s.now.Table.HasRungs()
}

// regrouped reports whether a track is on another rung than in the active plan, as it is once its title has been examined.
func (s *start) regrouped(next *placement.Table) bool {
	return slices.ContainsFunc(next.Entries(), s.changesRung)
}

func (s *start) changesRung(e placement.Entry) bool {
	inPlace := spansIn(s.now.Table, e.Track)
	return len(inPlace) > 0 && len(e.Spans) > 0 && inPlace[0].Rung != e.Spans[0].Rung
}
