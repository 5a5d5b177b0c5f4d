package plan

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"velmora.example/roadside.git/internal/chunk"
	"velmora.example/roadside.git/internal/parallel"
	"velmora.example/roadside.git/internal/placement"
)

// repair is one repair in the making.
type repair struct {
	*start
	stage    Stage
	lean     bool
	incoming []int64
	limit    []int64 // of incoming
	wanted   []int64 // room for a later placement

	// For each lane: the reachable holders, and the copies that are missing from each level.
	holders [][]holder
	missing []counts
}

// Repair restores target copy counts up to a stage, most valuable copies first, and spreads the
// bytes in proportion to the budgets. It also makes good what superseding gave up. It keeps the
// table and the targets, so an access point that gains and loses nothing keeps its share's digest.
// Where extra copies take the room that it needs, it first gives a placement that only drops some.
func Repair(in *Input, fleet Fleet, stage Stage) (*Result, error) {
	if fleet.Active == nil {
		return nil, errors.New("there is no active placement to repair")
	}
	if err := in.fits(fleet.Active); err != nil {
		return nil, err
	}
	r := &repair{start: newModel(in).start(fleet), stage: stage, incoming: make([]int64, len(in.APs)), limit: make([]int64, len(in.APs))}
	r.wanted = make([]int64, len(in.APs))
	r.lean = r.now.Lean()
	parallel.For(len(in.APs), func(ap int) {
		if !fleet.down(ap) {
			r.limit[ap] = min(r.budget(ap), r.repairRoom(ap))
			r.makeGood(ap)
		}
	})
	r.count()
	shed := stage >= Early && r.crowded() && r.makeRoom()
	if stage > Settle && !shed {
		r.standIn()
		r.askAllForRoom()
		shed = r.makeRoom()
	}
	result := &Result{Placement: r.placement(), Incoming: r.incoming, Links: 1, Bytes: sum(r.incoming)}
	if p := result.Placement; slices.Equal(p.Unconfirmed, fleet.Active.Unconfirmed) &&
		slices.EqualFunc(p.Shares, fleet.Active.Shares, func(a, b *placement.Share) bool { return a.Digest() == b.Digest() }) {
		return &Result{Incoming: r.incoming}, nil
	}
	if stage >= Early && (shed || result.Bytes > 0) {
		short := Short(result.Placement, fleet.Down)
		result.More = short.EarlyCopies > 0 || stage == Bulk && short.Copies > 0
	}
	return result, nil
}

func (r *repair) covers(lane int32) bool { return r.stage == Bulk || r.lanes[lane].early }

// makeGood gives an access point back what the plan has for it and it lacks, as far as it can go.
func (r *repair) makeGood(ap int) {
	have := r.now.Shares[ap]
	if r.stage < Early || have.Digest() == r.now.Planned[ap].Digest() {
		return
	}
	covers := r.covers
	// Extra copies that made way stay away, or they would take the room of the gaps.
	if r.lean && 2*held(r.lanes, have) > held(r.lanes, r.now.Planned[ap]) {
		covers = func(lane int32) bool { return r.lanes[lane].early }
	}
	cuts := lower(have.Cuts(), r.now.Planned[ap].Cuts(), covers)
	if slices.Equal(cuts, have.Cuts()) && len(have.Gaps()) == 0 {
		return
	}
	want := placement.NewShare(r.now.Table, cuts, nil)
	if r.stage < Bulk && len(have.Gaps()) > 0 {
		want = want.Restrict(func(id chunk.ID) bool { return id.Index < EarlyChunks || have.Has(id) })
	}
	if part, bytes := r.within(want, have, r.limit[ap]); bytes > 0 {
		r.now.Shares[ap], r.incoming[ap] = part, bytes
	}
	// Nobody stands in for gaps that only lack room: they need it on this very disk.
	if r.stage == Bulk && len(r.now.Shares[ap].Gaps()) > 0 {
		r.wanted[ap] = min(r.bytes(want, r.now.Shares[ap]), r.budget(ap)-r.incoming[ap])
	}
}

// count finds the holders and the missing copies. Copies beyond an access point's planned share
// stay only where they still stand in for missing ones. One that the last plan left out keeps all.
func (r *repair) count() {
	type spare struct{ at, planned int }
	lanes, reachable := len(r.lanes), 0
	r.holders = make([][]holder, lanes)
	spares := make([][]spare, lanes)
	for ap, share := range r.now.Shares {
		if r.now.Unconfirmed[ap] {
			continue
		}
		reachable++
		planned := r.now.Planned[ap]
		beyond := len(planned.Cuts()) > 0 && planned.Digest() != share.Digest()
		for _, c := range share.Cuts() {
			if beyond {
				if level, ok := planned.CutOff(c.Lane()); !ok {
					spares[c.Lane()] = append(spares[c.Lane()], spare{len(r.holders[c.Lane()]), levels})
				} else if level > c.Level() {
					spares[c.Lane()] = append(spares[c.Lane()], spare{len(r.holders[c.Lane()]), int(level)})
				}
			}
			r.holders[c.Lane()] = append(r.holders[c.Lane()], holder{int32(ap), int16(c.Level())})
		}
	}
	r.missing = targets(r.now, reachable)
	closing := r.countGaps()
	parallel.For(lanes, func(i int) {
		l, missing, holders := &r.lanes[i], &r.missing[i], r.holders[i]
		var held counts
		for _, h := range holders {
			held[h.cutOff]++
		}
		for level, total := 0, int32(0); level < levels; level++ {
			total += held[level]
			missing[level] -= total
		}
		for _, s := range spares[i] {
			h := &holders[s.at]
			level := l.cutOff(int(h.cutOff))
			for level < s.planned && missing[level] < 0 {
				level = l.cutOff(level + 1)
			}
			if level = min(level, s.planned); l.chunks[level] < l.chunks[h.cutOff] {
				missing.add(int(h.cutOff), level, 1)
				h.cutOff = int16(level)
			}
		}
	})
	for _, g := range closing {
		r.missing[g.Lane()][g.Level()]--
	}
}

// countGaps counts a missing copy at each level where an access point has a gap that it is too busy
// to fill. It also counts, and gives, those that are asked for again now: their stand-ins must stay
// until they are really filled.
func (r *repair) countGaps() (closing []placement.Cut) {
	for ap, was := range r.fleet.Active.Shares {
		share := r.now.Shares[ap]
		closed := len(share.Gaps()) == 0
		if r.now.Unconfirmed[ap] || len(was.Gaps()) == 0 || !closed && r.budget(ap)/2 > r.incoming[ap] {
			continue
		}
		if !closed {
			was = share
		} else if was.Table().Digest() != r.now.Table.Digest() {
			continue
		}
		seen := map[placement.Cut]bool{}
		for id := range placement.NewShare(r.now.Table, was.Cuts(), nil).Minus(was) {
			if g := placement.NewCut(r.now.Table.Locate(id)); !seen[g] {
				seen[g] = true
				if r.missing[g.Lane()][g.Level()]++; closed {
					closing = append(closing, g)
				}
			}
		}
	}
	return closing
}

// pace gives how fast an access point can take copies, beside the others.
func (r *repair) pace(ap int) float64 {
	if ap < len(r.fleet.Budget) {
		return float64(r.budget(ap))
	}
	return cmp.Or(r.in.APs[ap].Backhaul, 1)
}

// crowded reports whether the stage's missing copies can't be spread evenly over the room that
// there is. If so, it asks each access point for room for its part.
func (r *repair) crowded() bool {
	const ample, enough = 1.3, 1.05 // times the missing bytes
	var lacking, paces, fits float64
	for lane := range r.lanes {
		if r.covers(int32(lane)) {
			lacking += float64(r.lacking(lane, 0))
		}
	}
	for ap, down := range r.now.Unconfirmed {
		if !down {
			paces += r.pace(ap)
		}
	}
	parts := make([]int64, len(r.used))
	for ap, down := range r.now.Unconfirmed {
		if !down && paces > 0 {
			parts[ap] = int64(math.Ceil(ample * lacking * r.pace(ap) / paces))
			fits += float64(min(parts[ap], r.repairRoom(ap)-r.incoming[ap]))
		}
	}
	if fits >= enough*lacking {
		return false
	}
	for ap, part := range parts {
		r.wanted[ap] += part
	}
	return true
}

// askAllForRoom is the last resort of a bulk repair that leaves more missing than it replaces: the
// access points that lack the least of a lane may have no extra copies to drop. It asks all of them
// for room for the largest missing copy.
func (r *repair) askAllForRoom() {
	var lacking, largest int64
	for i := range r.lanes {
		if bytes := r.lacking(i, 0); bytes > 0 {
			level := slices.IndexFunc(r.missing[i][:], func(n int32) bool { return n > 0 })
			lacking, largest = lacking+bytes, max(largest, r.lanes[i].bytes[level])
		}
	}
	if r.stage < Bulk || lacking <= sum(r.incoming) {
		return
	}
	for ap := range r.wanted {
		r.wanted[ap] = max(r.wanted[ap], min(largest, r.budget(ap)))
	}
}

// makeRoom drops copies beyond their targets where more room is wanted than there will be. Where
// that is not enough for the early chunks, late ones go below their targets. It reports whether it
// dropped any.
func (r *repair) makeRoom() (dropped bool) {
	for ap := range r.wanted {
		r.wanted[ap] -= r.repairRoom(ap) - r.incoming[ap]
	}
	if r.now.Extra > 0 && slices.ContainsFunc(r.wanted, func(bytes int64) bool { return bytes > 0 }) {
		for r.trim(func(lane, level int) bool { return r.missing[lane][level] < 0 }) {
			dropped = true
		}
		for r.stage == Early && r.trim(func(lane, _ int) bool { return !r.lanes[lane].early }) {
			dropped = true
		}
	}
	clear(r.wanted)
	return dropped
}

// trim raises each cut-off by a step where room is wanted and that level may go.
func (r *repair) trim(may func(lane, level int) bool) (trimmed bool) {
	for i, holders := range r.holders {
		l := &r.lanes[i]
		for at := range holders {
			h := &holders[at]
			if r.wanted[h.ap] <= 0 {
				continue
			}
			if level := l.cutOff(int(h.cutOff)); level < levels && may(i, level) {
				next := l.cutOff(level + 1)
				r.missing[i].add(int(h.cutOff), next, 1)
				r.wanted[h.ap] -= l.bytes[level] - l.bytes[next]
				h.cutOff, trimmed = int16(next), true
			}
		}
	}
	return trimmed
}

// placement turns the holders back into shares.
func (r *repair) placement() *placement.Placement {
	cuts := make([][]placement.Cut, len(r.now.Shares))
	for lane, holders := range r.holders {
		for _, h := range holders {
			if h.cutOff < levels {
				cuts[h.ap] = append(cuts[h.ap], placement.NewCut(int32(lane), placement.Level(h.cutOff)))
			}
		}
	}
	parallel.For(len(cuts), func(ap int) {
		if was := r.now.Shares[ap]; !r.now.Unconfirmed[ap] && !slices.Equal(cuts[ap], was.Cuts()) {
			r.now.Shares[ap] = placement.NewShare(r.now.Table, cuts[ap], was.Gaps())
		}
	})
	return r.now
}
