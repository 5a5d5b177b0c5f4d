package placement

import (
	"math"
	"slices"
	"sync"

	"velmora.example/roadside.git/internal/base/parallel"
	"velmora.example/roadside.git/internal/media/chunk"
)

// Keeping says how sure it is that an access point has a copy of its active share.
type Keeping uint8

// The degrees of that, in rising order.
const (
	Lacks Keeping = iota
	MayHave
	SurelyHas
)

// KeepLastCopies changes a placement that is to replace the active one, so that no chunk loses its
// last copy before its replacement is stored. It gives the index of the result.
//
// For each chunk that p leaves Unheld, one of its active holders keeps it as a single, which takes
// no filling. That is one of the surest among those that p requires. Keeping must be safe for concurrent use.
func (p *Placement) KeepLastCopies(active *Index, keeping func(ap int32, id chunk.ID) Keeping) *Index {
	index := p.IndexAfter(active)
	unheld := slices.DeleteFunc(index.Unheld(), func(id chunk.ID) bool { return active.Table().Entry(id.Track) == nil })
	if len(unheld) == 0 {
		return index
	}
	var returning []int32
	for ap, unconfirmed := range active.p.Unconfirmed {
		if unconfirmed && p.Requires(int32(ap)) {
			returning = append(returning, int32(ap))
		}
	}
	wasHeld := active.heldTest()
	holders := parallel.Map(len(unheld), func(i int) []int32 {
		id := unheld[i]
		var holders []int32
		if lane, level := active.Table().Locate(id); level > 0 && wasHeld(id, lane, level) {
			holders = active.Holders(id, nil)
		}
		for _, ap := range returning {
			if active.p.Shares[ap].Has(id) {
				holders = append(holders, ap)
			}
		}
		return p.surest(holders, func(ap int32) Keeping { return keeping(ap, id) })
	})
	byAP := make([][]chunk.ID, len(p.Shares))
	for i, id := range unheld {
		if len(holders[i]) > 0 {
			ap := holders[i][int(id.Index)%len(holders[i])]
			byAP[ap] = append(byAP[ap], id)
		}
	}
	parallel.For(len(byAP), func(ap int) { p.Shares[ap] = p.Shares[ap].With(byAP[ap]) })
	return p.IndexAfter(index)
}

// surest gives those of some holders that p requires, and that are the likeliest to have a copy.
func (p *Placement) surest(holders []int32, keeping func(ap int32) Keeping) (aps []int32) {
	best := MayHave
	for _, ap := range holders {
		if !p.Requires(ap) {
			continue
		}
		switch sure := keeping(ap); {
		case sure > best:
			aps, best = append(aps[:0], ap), sure
		case sure == best:
			aps = append(aps, ap)
		}
	}
	return aps
}

// Unheld lists, in rising order, the chunks that have no required copy, though they are planned or will be once they have risen.
func (x *Index) Unheld() []chunk.ID {
	p := x.p
	sure, entries := p.sureLevels(), p.Table.Entries()
	planned := slices.Clone(sure)
	for _, c := range p.PlannedAnywhere().cuts {
		planned[c.Lane()] = min(planned[c.Lane()], int(c.Level()))
	}
	rises := p.Table.Rises()
	if !rises && slices.Equal(planned, sure) {
		return nil
	}
	isHeld := x.heldTest()
	return slices.Concat(parallel.Map(len(entries), func(i int) (unheld []chunk.ID) {
		rise := 0
		if rises {
			rise = int(entries[i].Batch)
		}
		p.Table.Walk(&entries[i], func(index, lane int32, level Level) {
			if int(level) >= sure[lane] || int(level)+rise < planned[lane] {
				return
			}
			id := chunk.ID{Track: entries[i].Track, Index: index}
			if !isHeld(id, lane, level) {
				unheld = append(unheld, id)
			}
		})
		return unheld
	})...)
}

// heldTest gives a test of whether a chunk has any required copy, which is safe for concurrent use. A city's repair
// can have tens of millions of singles, so to call Holders for each chunk would take minutes.
func (x *Index) heldTest() func(id chunk.ID, lane int32, level Level) bool {
	singles := sync.OnceValue(x.p.requiredSingles)
	return func(id chunk.ID, lane int32, level Level) bool {
		if x.p.anyHolds(x.Holding(lane, level), id) {
			return true
		}
		isSingle := singles()[id.Track]
		return isSingle != nil && isSingle[id.Index]
	}
}

// requiredSingles marks, by track, the chunks that any confirmed access point has as singles.
func (p *Placement) requiredSingles() map[chunk.TrackID][]bool {
	marks := map[chunk.TrackID][]bool{}
	for ap, s := range p.Shares {
		if p.Unconfirmed[ap] {
			continue
		}
		for _, id := range s.singles {
			if marks[id.Track] == nil {
				marks[id.Track] = make([]bool, s.table.Entry(id.Track).Count())
			}
			marks[id.Track][id.Index] = true
		}
	}
	return marks
}

// LowestCutOffs gives, for each of a table's lanes, the lowest among some access points' cuts, or math.MaxInt.
func LowestCutOffs(table *Table, cuts [][]Cut) []int {
	lowest := slices.Repeat([]int{math.MaxInt}, int(table.Lanes()))
	for _, own := range cuts {
		for _, c := range own {
			lowest[c.Lane()] = min(lowest[c.Lane()], int(c.Level()))
		}
	}
	return lowest
}

// PlannedAnywhere gives the share of every chunk that is planned at any access point.
func (p *Placement) PlannedAnywhere() *Share {
	planned := make([][]Cut, len(p.Planned))
	for ap, s := range p.Planned {
		planned[ap] = s.cuts
	}
	var cuts []Cut
	for lane, level := range LowestCutOffs(p.Table, planned) {
		if level != math.MaxInt {
			cuts = append(cuts, NewCut(int32(lane), Level(level)))
		}
	}
	return NewShare(p.Table, cuts, nil)
}

// sureLevels gives, for each lane, a level from which on every chunk has a required copy.
func (p *Placement) sureLevels() []int {
	sure := slices.Repeat([]int{math.MaxInt}, int(p.Table.Lanes()))
	aboveGaps := make([]int, len(sure))
	for ap, s := range p.Shares {
		if p.Unconfirmed[ap] {
			continue
		}
		for e := range s.EachException {
			if lane := e.Place.Lane(); !e.Held {
				aboveGaps[lane] = max(aboveGaps[lane], int(e.Place.Level())+1)
			}
		}
		for _, c := range s.cuts {
			sure[c.Lane()] = min(sure[c.Lane()], max(int(c.Level()), aboveGaps[c.Lane()]))
			aboveGaps[c.Lane()] = 0
		}
	}
	return sure
}

func (p *Placement) anyHolds(aps []int32, id chunk.ID) bool {
	return slices.ContainsFunc(aps, func(ap int32) bool { return p.Requires(ap) && p.Shares[ap].Has(id) })
}
