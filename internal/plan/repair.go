package plan

import (
	"errors"
	"slices"

	"velmora.example/roadside.git/internal/chunk"
	"velmora.example/roadside.git/internal/placement"
	"velmora.example/roadside.git/internal/plan/parallel"
)

// repair is one repair in the making.
type repair struct {
	*start
	stage    Stage
	incoming []int64
	limit    []int64 // of incoming

	// For each lane: the reachable holders, and the copies that are missing from each level.
	holders [][]holder
	missing []counts
}

// Repair restores target copy counts up to a stage, most valuable copies first, and spreads the
// bytes in proportion to the budgets. It also makes good what superseding gave up. It keeps the
// table and the targets, so an access point that gains and loses nothing keeps its share's digest.
func Repair(in *Input, fleet Fleet, stage Stage) (*Result, error) {
	if fleet.Active == nil {
		return nil, errors.New("there is no active placement to repair")
	}
	if err := in.fits(fleet.Active); err != nil {
		return nil, err
	}
	r := &repair{start: newModel(in).start(fleet), stage: stage, incoming: make([]int64, len(in.APs)), limit: make([]int64, len(in.APs))}
	parallel.For(len(in.APs), func(ap int) {
		if !fleet.down(ap) {
			r.limit[ap] = min(r.budget(ap), r.room(ap, min(KeptFree, 1-float64(in.Capacity(int32(ap)))/float64(max(in.APs[ap].Disk, 1)))))
			r.makeGood(ap)
		}
	})
	r.count()
	if stage > Settle {
		r.standIn()
	}
	result := &Result{Placement: r.placement(), Incoming: r.incoming, Links: 1, Bytes: sum(r.incoming)}
	if p := result.Placement; slices.Equal(p.Unconfirmed, fleet.Active.Unconfirmed) &&
		slices.EqualFunc(p.Shares, fleet.Active.Shares, func(a, b *placement.Share) bool { return a.Digest() == b.Digest() }) {
		return &Result{Incoming: r.incoming}, nil
	}
	if stage >= Early && result.Bytes > 0 {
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
	cuts := lower(have.Cuts(), r.now.Planned[ap].Cuts(), r.covers)
	if slices.Equal(cuts, have.Cuts()) && len(have.Gaps()) == 0 {
		return
	}
	want := placement.NewShare(r.now.Table, cuts, nil)
	if r.stage < Bulk && len(have.Gaps()) > 0 {
		want = want.Restrict(func(id chunk.ID) bool { return id.Index < EarlyChunks || have.Has(id) })
	}
	if want, bytes := r.within(want, have, r.limit[ap]); bytes > 0 {
		r.now.Shares[ap], r.incoming[ap] = want, bytes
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
	r.missing = copies(int32(lanes), r.now.Planned, reachable)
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
