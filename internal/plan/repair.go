package plan

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"sync/atomic"

	"velmora.example/roadside.git/internal/base/parallel"
	"velmora.example/roadside.git/internal/model/placement"
)

const (
	// firstPart is the part of the missing early bytes that the first stage replaces.
	firstPart = 1.0 / 6
	// A bulk of more than longBulk of all disks waits for a placement of the early copies alone.
	longBulk = 0.005
	// trifle is a part of the missing bytes for which more room hardly spreads the repair any better.
	trifle = 0.05
	// An access point gets ownGapSeconds of its idle backhaul to make good its own early chunks. That is
	// about what a round takes anyway. Beyond it, the whole fleet is quicker, and stands in.
	ownGapSeconds = 30
)

// repair is one repair in the making.
type repair struct {
	*start
	stage     Stage
	lean      bool
	reachable int
	tallies   []tally // by lane
	// scope marks the lanes that it looks at. If it is narrow, those are not all, and it can make no room.
	scope             []bool
	narrow, needsRoom bool
	// exempt is as Exempt gives it, and able counts the other reachable access points.
	exempt []int32
	able   int
	// lastResort says that the able can take no more, so the exempt are asked too.
	lastResort bool
	progress   Progress

	// These are by access point. limit bounds incoming, and freed is what it drops.
	holdings               [][]*holding
	incoming, limit, freed []int64
	changed                []atomic.Bool
}

// Repair restores target copy counts up to a stage, most valuable copies first, and spreads the
// bytes in proportion to the budgets. It also makes good what superseding gave up. It keeps the
// table and the targets, so an access point that gains and loses nothing keeps its share's digest.
// Where other copies take the room that it needs, it first gives a placement that drops or moves them.
func Repair(in *Input, fleet Fleet, stage Stage) (*Result, error) {
	if fleet.Active == nil {
		return nil, errors.New("there is no active placement to repair")
	}
	if err := in.fits(fleet.Active); err != nil {
		return nil, err
	}
	return newModel(in).start(fleet).repair(stage), nil
}

// RepairToward is Repair, but its placement also begins a chain to the plan that next is, or is a link of. No
// title moves in it. While it is pending or active, that plan is filled ahead. It always gives a placement.
func RepairToward(in *Input, fleet Fleet, stage Stage, next *placement.Placement) (*Result, error) {
	m := newModel(in)
	before, err := m.startWithSuccessors(fleet)
	if err != nil {
		return nil, err
	}
	opened, err := before.open(next)
	if err != nil {
		return nil, err
	}
	fleet.Active = opened
	s := m.start(fleet)
	s.used = before.used // Withdrawn titles leave with this placement, but take their room until it is active.
	result := s.repair(stage)
	result.Placement = cmp.Or(result.Placement, opened)
	return result, nil
}

func (s *start) repair(stage Stage) *Result {
	r, fleet := newRepair(s, stage, stage < Bulk), s.fleet
	worked := r.work()
	if r.needsRoom {
		r = newRepair(s, stage, false)
		worked = r.work()
	}
	more := stage >= Early && worked && r.due(stage) > 0
	parallel.For(len(r.holdings), func(ap int) {
		if r.changed[ap].Load() {
			r.now.Shares[ap] = r.shareOf(ap)
		}
	})
	if slices.Equal(r.now.Unconfirmed, fleet.Active.Unconfirmed) &&
		slices.EqualFunc(r.now.Shares, fleet.Active.Shares, sameShare) {
		return &Result{Incoming: r.incoming, Exempt: r.exempt, Progress: r.progress}
	}
	return &Result{Placement: r.now, Incoming: r.incoming, More: more, Exempt: r.exempt, Progress: r.progress, Links: 1, Bytes: sum(r.incoming)}
}

// work reports whether it has asked for any copy, or made room for one.
func (r *repair) work() bool {
	r.progress.review(r.fleetDigest(), r.fleet.Slow, r.deficit())
	r.shed()
	if r.stage >= Early {
		r.makeGood()
	}
	return r.stage > Settle && r.replace() || sum(r.incoming) > 0
}

// gapsWaitForStep reports an early round between steps. It leaves the gaps that have a stand-in to the next step.
// Those are on the busiest access points, and would keep the missing copies there waiting for a further round.
func (r *repair) gapsWaitForStep() bool { return r.stage == Early && r.now.Table.Rises() }

// narrowScope marks the early lanes, and those in which there may be stand-ins to shed. Between steps there is room
// for those, so they wait for the bulk.
func (s *start) narrowScope() []bool {
	scope := make([]bool, len(s.lanes))
	for lane := range scope {
		scope[lane] = s.lanes[lane].early
	}
	if s.now.Table.Rises() {
		return scope
	}
	for ap, share := range s.now.Shares {
		if s.fleet.down(ap) || sameShare(share, s.now.Planned[ap]) {
			continue
		}
		for c := range below(share.Reach(), s.now.Planned[ap].Cuts()) {
			scope[c.Lane()] = true
		}
	}
	return scope
}

func newRepair(s *start, stage Stage, narrow bool) *repair {
	aps, scope := len(s.used), slices.Repeat([]bool{true}, len(s.lanes))
	if narrow {
		scope = s.narrowScope()
	}
	r := &repair{
		start: s, stage: stage, progress: s.fleet.Progress, lean: s.now.Lean(), holdings: make([][]*holding, aps),
		tallies: s.tallies(scope), scope: scope, narrow: narrow,
		incoming: make([]int64, aps), limit: make([]int64, aps), freed: make([]int64, aps), changed: make([]atomic.Bool, aps),
	}
	disks := make([]int64, aps)
	for ap := range disks {
		disks[ap] = s.in.APs[ap].Disk
	}
	r.exempt = Exempt(s.now, s.fleet, disks)
	parallel.For(aps, func(ap int) {
		if !s.fleet.down(ap) {
			r.holdings[ap], r.limit[ap] = r.holdingsOf(ap), min(r.budget(ap), max(r.repairRoom(ap), 0))
		}
	})
	for ap, holdings := range r.holdings {
		if !s.fleet.down(ap) {
			r.reachable++
		}
		for _, h := range holdings {
			r.tallies[h.lane].holdings = append(r.tallies[h.lane].holdings, h)
		}
	}
	r.able = r.reachable - len(r.exempt)
	r.noteAwaited()
	wanted := targets(r.now, r.reachable)
	parallel.For(len(r.tallies), func(lane int) {
		r.tallies[lane].targets = &wanted[lane]
		r.tallies[lane].count(r.able)
	})
	return r
}

func (r *repair) noteAwaited() {
	var shares []*placement.Share
	for _, ap := range r.fleet.Awaited {
		shares = append(shares, r.now.Planned[ap])
	}
	if len(shares) == 0 {
		return
	}
	awaited := copies(r.now.Table.Lanes(), shares)
	for lane := range r.tallies {
		if t := &r.tallies[lane]; !t.early {
			t.awaited = &awaited[lane]
		}
	}
}

func (r *repair) isExempt(ap int32) bool { return listed(r.exempt, int(ap)) }

// shed drops the stand-ins that are beyond their targets. It goes by the copies that are in place,
// so one that stands in for a gap stays until the gap has really been filled.
func (r *repair) shed() {
	parallel.For(len(r.tallies), func(lane int) {
		t := &r.tallies[lane]
		for _, h := range t.holdings {
			h.odd = slices.DeleteFunc(h.odd, func(at int32) bool {
				if at < t.chunks[h.planned] || t.need[at] >= 0 || t.isLast(at) {
					return false
				}
				t.lose(at)
				r.changed[h.ap].Store(true)
				return true
			})
		}
	})
}

// makeGood gives each access point back what the plan has for it and it lacks, as far as it can go.
// A slow or refilling one is asked only once it has filled that ahead. Until then, others stand in for it.
func (r *repair) makeGood() {
	parallel.For(len(r.holdings), func(ap int) {
		late := listed(r.fleet.Slow, ap) || r.refilling(ap)
		if !late || !marked(r.fleet.Behind, ap) {
			r.giveBack(ap)
		}
	})
	parallel.For(len(r.tallies), func(lane int) { r.tallies[lane].count(r.able) })
}

func (r *repair) giveBack(ap int) {
	var wants []*holding
	// Copies that made way stay away, or they would take the room of the missing ones.
	onlyGaps := r.lean && 2*r.used[ap] > held(r.lanes, r.now.Planned[ap])
	for _, h := range r.holdings[ap] {
		t := &r.tallies[h.lane]
		if (r.stage == Bulk || t.early) && (len(t.beyond(h)) < len(h.odd) || !onlyGaps && t.end(h) < t.chunks[h.planned]) {
			wants = append(wants, h)
		}
	}
	limit := r.limit[ap]
	// With every holder up, stand-ins go once the gaps are filled. Two disks must not wait for each other's last copies to go.
	if !r.lean && r.stage == Bulk {
		limit = min(r.budget(ap), r.linkRoom(ap))
	}
	if r.stage == Early && ap < len(r.fleet.Idle) {
		limit = min(limit, ownGapSeconds*r.fleet.Idle[ap])
	}
	gained, gapsWait := make([][]int32, len(wants)), r.gapsWaitForStep()
	for level := levels - 1; level > 0; level-- {
		for i, h := range wants {
			if level < int(h.cutOff) && (onlyGaps || level < int(h.planned)) {
				continue
			}
			t := &r.tallies[h.lane]
			for at := t.chunks[level+1]; at < t.chunks[level]; at++ {
				waits := listed(t.barred, int(at)) || gapsWait && t.need[at] <= 0
				if !t.has(h, at) && !waits && t.sizes[at] <= limit-r.incoming[ap] {
					gained[i], r.incoming[ap] = append(gained[i], at), r.incoming[ap]+t.sizes[at]
					r.changed[ap].Store(true)
				}
			}
		}
	}
	for i, h := range wants {
		h.flip(gained[i])
	}
	r.limit[ap] = max(r.limit[ap], r.incoming[ap])
}

// replace finds stand-ins for the stage's missing copies, or room for them. It reports whether it did.
func (r *repair) replace() bool {
	if r.replaceInOrder() {
		return true
	}
	if len(r.exempt) == 0 || r.due(r.stage) <= 0 {
		return false
	}
	r.lastResort = true
	return r.stage == Bulk && r.askSlowForEarly() || r.replaceInOrder()
}

// askSlowForEarly gives slow access points the early chunks that only the exempt lack, and reports whether
// there were any. No repair waits for those copies, but late ones must not take the last room for them.
func (r *repair) askSlowForEarly() bool {
	a, before := r.newAssignment(Early), sum(r.incoming)
	slow := slices.DeleteFunc(slices.Clone(r.exempt), func(ap int32) bool { return !listed(r.fleet.Slow, int(ap)) })
	for lane := range int32(len(r.tallies)) {
		t := &r.tallies[lane]
		if !t.early || !slices.Contains(t.capped, true) {
			continue
		}
		copies, putDown := t.copiesOn(t.holdings), a.take(lane)
		for at := range int32(len(copies)) {
			_, level := r.now.Table.Locate(t.ids[at])
			for _, ap := range slow {
				wanted := t.capped[at] && copies[at] < t.targets[level] && !t.has(a.inHand[ap], at)
				if wanted && t.sizes[at] <= r.limit[ap]-r.incoming[ap] {
					a.give(a.holdingFor(lane, ap), []int32{at})
					copies[at]++
				}
			}
		}
		putDown()
		t.count(r.able)
	}
	return sum(r.incoming) > before
}

func (r *repair) replaceInOrder() bool {
	if r.stage == Bulk && r.due(Early) > 0 {
		if late := r.due(Bulk) - r.due(Early); float64(late) > longBulk*float64(sum(r.capacity)) || r.cramped(r.due(Early)) != nil {
			if r.replaceUpTo(Early) {
				return true
			}
		}
	}
	return r.replaceUpTo(r.stage)
}

func (r *repair) replaceUpTo(stage Stage) bool {
	due, incoming := r.due(stage), sum(r.incoming)
	if due <= 0 {
		return false
	}
	mayMakeRoom := r.progress.mayMakeRoom(stage)
	dropped := mayMakeRoom && r.makeRoom(r.cramped(due), stage)
	// What is dropped is free only in the next round, which is worth waiting for unless it is a trifle.
	if !dropped || !r.needsRoom && float64(sum(r.freed)) < trifle*float64(due) {
		a := r.newAssignment(stage)
		a.standIn(due)
		if mayMakeRoom && r.due(stage) > 0 {
			a.makeWay()
		}
	}
	if sum(r.freed) > 0 {
		r.progress.MadeRoom[stage]++
		return true
	}
	return sum(r.incoming) > incoming
}

// lanesOf gives the lanes that a stage covers and that lack copies.
func (r *repair) lanesOf(stage Stage) (lanes []int32) {
	for i := range r.tallies {
		if t := &r.tallies[i]; (stage == Bulk || t.early) && slices.ContainsFunc(t.need, func(n int32) bool { return n > 0 }) {
			lanes = append(lanes, int32(i))
		}
	}
	return lanes
}

func (r *repair) lacking(lanes []int32, floor int) int64 {
	return sum(parallel.Map(len(lanes), func(i int) int64 { return r.tallies[lanes[i]].lacking(floor) }))
}

// due gives the bytes that a stage has yet to replace.
func (r *repair) due(stage Stage) int64 {
	lacking := r.lacking(r.lanesOf(stage), 0)
	if stage == Approaches {
		return int64(math.Ceil(firstPart * float64(lacking)))
	}
	return lacking
}

// pace gives how fast an access point can take copies, beside the others.
func (r *repair) pace(ap int) float64 {
	switch {
	case r.fleet.down(ap) || !r.lastResort && r.isExempt(int32(ap)):
		return 0
	case ap < len(r.fleet.Budget):
		return float64(r.budget(ap))
	}
	return cmp.Or(r.in.APs[ap].Backhaul, 1)
}
