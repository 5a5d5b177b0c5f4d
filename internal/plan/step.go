package plan

import (
	"math"
	"slices"

	"velmora.example/roadside.git/internal/base/parallel"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
)

// A change of levels goes out in steps. Each is planned from the active placement alone, and goes as far along
// the way as the backhauls bring in its time. journal/steps.md has the trials.
const (
	// A step goes so far that it is too much for overBudgetShare of the access points. Those are asked for less, and have gaps.
	// With a smaller share the others run out of room to fill ahead, and with a larger one few can feed their peers.
	overBudgetShare = 0.15
	// So many access points stand for all in finding how far that is.
	sampledSites = 400
	// A step plans for stepUse of its time, after spreadSeconds for new chunks to get down the rankings. With more, many are late.
	stepUse, spreadSeconds = 0.95, 45
	// A step brings at least leastStep of the disks in an hour, so that a release ends even if they take nothing.
	leastStep = 0.005
)

// step is the next step in the making.
type step struct {
	*start
	change Change
	goal   *relevelled
	way    *way
	// sites lists the reachable access points that have a share.
	sites []int
	// filledAhead gives the bytes that each access point already has of later steps.
	filledAhead []int64
}

func (s *start) newStep(goal *relevelled, change Change) *step {
	st := &step{start: s, change: change, goal: goal, way: newWay(s.now.Table, goal), filledAhead: s.filledAhead()}
	for ap, cuts := range goal.cuts {
		if !s.fleet.down(ap) && len(cuts) > 0 {
			st.sites = append(st.sites, ap)
		}
	}
	return st
}

func (s *start) filledAhead() []int64 {
	if !s.now.Table.Rises() || len(s.fleet.Lacking) == 0 {
		return make([]int64, len(s.used))
	}
	risen := s.now.Table.Risen()
	diff := placement.NewDiff(s.now.Table, risen, nil)
	return parallel.Map(len(s.used), func(ap int) int64 {
		lacking, known := s.fleet.Lacking[ap]
		if !known || s.fleet.down(ap) {
			return 0
		}
		return max(diff.Bytes(s.now.Shares[ap], placement.NewShare(risen, s.now.Planned[ap].Cuts(), nil))-lacking, 0)
	})
}

// reach gives the bytes that an access point can have after so many seconds. Zero seconds set no limit.
func (s *step) reach(ap int, seconds float64) int64 {
	if seconds == 0 || s.fleet.Idle == nil {
		return s.budget(ap)
	}
	rate := s.fleet.Idle[ap]
	if s.fleet.StepRates != nil {
		rate = s.fleet.StepRates[ap]
	}
	fetched := min(stepUse*max(seconds-spreadSeconds, seconds/4)*float64(rate), float64(s.in.APs[ap].Disk))
	return min(s.filledAhead[ap]+int64(fetched), s.budget(ap))
}

// discountWithin gives the least discount at which few access points would fetch more than their limits.
func (s *step) discountWithin(limit func(ap int) int64) float32 {
	fits := func(discount float32) bool {
		gains, sampled, over := s.way.gains(discount), 0.0, 0.0
		for i := 0; i < len(s.sites); i += 1 + len(s.sites)/sampledSites {
			ap := s.sites[i]
			sampled++
			if gains.of(s.goal.cuts[ap]) > limit(ap) {
				over++
			}
		}
		return over <= overBudgetShare*sampled
	}
	if fits(0) {
		return 0
	}
	return -highest(-placement.MostRise, 0, func(price float32) bool { return fits(-price) })
}

// next gives the point that the step goes to. Unless it is the last, it leaves half of the room to fill ahead in.
func (s *step) next() point {
	seconds := s.change.StepSeconds
	if s.discountWithin(func(ap int) int64 { return min(s.reach(ap, seconds), s.linkRoom(ap)) }) == 0 {
		return point{}
	}
	discount := s.discountWithin(func(ap int) int64 { return min(s.reach(ap, seconds), (s.linkRoom(ap)+s.filledAhead[ap])/2) })
	least := leastStep * float64(sum(s.capacity))
	if seconds > 0 {
		least *= seconds / 3600
	}
	// Where viewers leave many next to nothing, the others would else run out of room.
	least = max(least, float64(sum(s.filledAhead))/2)
	mostDiscount := highest(0, placement.MostRise, func(discount float32) bool {
		return s.way.growth(point{discount, math.MaxInt16}) >= least
	})
	return s.withRoom(min(discount, mostDiscount))
}

// withRoom gives the point of a discount at which just enough has fallen to leave the disks their working room.
func (s *step) withRoom(discount float32) point {
	most := s.way.growth(point{})
	for _, ap := range s.sites {
		most -= float64(s.workingRoom(ap))
	}
	return point{discount, highest(0, levels, func(fall float32) bool { return s.way.growth(point{discount, fall}) <= most })}
}

// planAt gives the plan at a point. Cut-offs that are to rise do so at once, which makes room, and those that are to fall wait for the end.
func (s *step) planAt(at point) (*placement.Placement, error) {
	if at == (point{}) {
		return s.goal.plan(s.model), nil
	}
	table, err := s.way.table(at)
	if err != nil {
		return nil, err
	}
	r, rises := *s.goal, table.Rises()
	r.table, r.lanes = table, s.model.lanes(table)
	r.raise = parallel.Map(len(r.cuts), func(ap int) int {
		turns := r.fit(ap, s.capacity[ap], max(s.goal.raise[ap], 0))
		if turns > lastCopyTurns && rises {
			return 0 // Only the end knows which last copies can go. Until then the disk has gaps.
		}
		return turns
	})
	return r.plan(s.model), nil
}

// result gives the step's placement.
func (s *step) result() (*Result, error) {
	at := s.next()
	p, err := s.planAt(at)
	if err != nil {
		return nil, err
	}
	p.Unconfirmed = s.now.Unconfirmed
	result := &Result{Placement: p, Incoming: make([]int64, len(p.Shares)), More: at != point{}, Stepped: true}
	diff := placement.NewDiff(s.now.Table, p.Table, s.track)
	needed := s.lanesWithStandIns()
	parallel.For(len(p.Shares), func(ap int) {
		p.Shares[ap] = s.now.Shares[ap]
		if !p.Unconfirmed[ap] {
			p.Shares[ap], result.Incoming[ap] = s.share(ap, s.withStandIns(ap, p.Planned[ap], needed), diff)
		}
	})
	s.secure(p)
	s.forecast(result, at)
	return result, nil
}

// lanesWithStandIns marks those that may still need them: the early ones, and those with a holder that is down.
func (s *step) lanesWithStandIns() []bool {
	needed := make([]bool, len(s.lanes))
	for lane := range needed {
		needed[lane] = s.lanes[lane].early
	}
	for ap, planned := range s.now.Planned {
		if !s.fleet.down(ap) {
			continue
		}
		for _, c := range planned.Cuts() {
			needed[c.Lane()] = true
		}
	}
	return needed
}

// withStandIns adds what repairs have given an access point to its next planned share: singles, and cut-offs below the plan's.
func (s *step) withStandIns(ap int, planned *placement.Share, needed []bool) *placement.Share {
	have := s.now.Shares[ap]
	var lowered []placement.Cut
	for c := range below(have.Cuts(), s.now.Planned[ap].Cuts()) {
		if needed[c.Lane()] {
			lowered = append(lowered, c)
		}
	}
	if len(lowered) > 0 {
		planned = placement.NewShare(planned.Table(), lower(planned.Cuts(), lowered, func(int32) bool { return true }), nil)
	}
	return planned.With(have.Singles())
}

// share gives as much of a share as an access point has the time and the room for.
func (s *step) share(ap int, want *placement.Share, diff *placement.Diff) (*placement.Share, int64) {
	have := s.now.Shares[ap]
	bytes, limit := diff.Bytes(have, want), min(s.reach(ap, s.change.StepSeconds), s.linkRoom(ap))
	if bytes <= limit {
		return want, bytes
	}
	// Early chunks go first, since each gap among them costs the fleet a round of repair.
	left, bytes := s.beyond(want.Table(), diff.Minus(have, want), limit, func(id chunk.ID) int {
		lane, level := want.Table().Locate(id)
		cutOff, _ := want.CutOff(lane)
		if id.Index < EarlyChunks {
			return levels - 1
		}
		return max(placement.Margin(level, cutOff), 0)
	})
	return want.Without(left), bytes
}

// forecast estimates what later steps bring: within the change's time, and after it.
func (s *step) forecast(result *Result, at point) {
	result.Remaining = slices.Clone(result.Incoming)
	whole, now := s.way.gains(0), s.way.gains(at.discount)
	inTime := now
	if !s.change.Rest {
		inTime = s.way.gains(min(at.discount, s.discountInTime()))
	}
	deferred := parallel.Map(len(s.sites), func(i int) int64 {
		ap := s.sites[i]
		cuts := s.goal.cuts[ap]
		result.Remaining[ap] += inTime.of(cuts) - now.of(cuts)
		return whole.of(cuts) - inTime.of(cuts)
	})
	result.Links, result.Bytes, result.Deferred = 1, sum(result.Remaining), sum(deferred)
}

func (s *step) discountInTime() float32 {
	return s.discountWithin(func(ap int) int64 { return s.reach(ap, s.change.Seconds) })
}

// singleSwitch gives all that the change has time for as one placement.
func (s *step) singleSwitch() (*Result, error) {
	discount := s.discountInTime()
	p, err := s.planAt(s.withRoom(discount))
	if err != nil {
		return nil, err
	}
	goal := s.optionOf(p, true, true)
	goal.deferred = int64(s.way.growth(point{}) - s.way.growth(point{discount: discount}))
	return s.toward(option{Placement: s.now}, goal, s.change)
}
