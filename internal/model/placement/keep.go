package placement

import (
	"math"
	"slices"

	"velmora.example/roadside.git/internal/base/parallel"
	"velmora.example/roadside.git/internal/media/chunk"
)

// KeepLastCopies changes a placement that is to replace the active one, so that no chunk loses its
// last copy before its replacement is stored.
//
// Intended is the same placement with nobody let off or out of reach. Where it places a chunk and p
// does not, one of the chunk's active holders keeps it as a single, which takes no filling. Only
// those that p requires and able accepts are asked. Able must be safe for concurrent use.
func (p *Placement) KeepLastCopies(intended, active *Index, able func(ap int32) bool) {
	type copyAt struct {
		ap int32
		id chunk.ID
	}
	sure, reached, entries := p.sureLevels(), intended.p.reachedLevels(), p.Table.Entries()
	byTrack := parallel.Map(len(entries), func(i int) (kept []copyAt) {
		var holders []int32
		p.Table.Walk(&entries[i], func(index, lane int32, level Level) {
			if int(level) >= sure[lane] || int(level) < reached[lane] {
				return
			}
			id := chunk.ID{Track: entries[i].Track, Index: index}
			if p.anyHolds(intended.Holding(lane, level), id) {
				return
			}
			holders = intended.Holders(id, holders[:0])
			if len(holders) == 0 || p.anyHolds(holders, id) {
				return
			}
			holders = active.Holders(id, holders[:0])
			if p.anyHolds(holders, id) {
				return
			}
			holders = slices.DeleteFunc(holders, func(ap int32) bool { return !p.Requires(ap) || !able(ap) })
			if len(holders) > 0 {
				kept = append(kept, copyAt{holders[int(index)%len(holders)], id})
			}
		})
		return kept
	})
	byAP := make([][]chunk.ID, len(p.Shares))
	for _, c := range slices.Concat(byTrack...) {
		byAP[c.ap] = append(byAP[c.ap], c.id)
	}
	parallel.For(len(byAP), func(ap int) { p.Shares[ap] = p.Shares[ap].With(byAP[ap]) })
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

// reachedLevels gives, for each lane, a level below which no chunk has a required copy.
func (p *Placement) reachedLevels() []int {
	reached := slices.Repeat([]int{math.MaxInt}, int(p.Table.Lanes()))
	for ap, s := range p.Shares {
		if p.Unconfirmed[ap] {
			continue
		}
		for _, c := range s.reach {
			reached[c.Lane()] = min(reached[c.Lane()], int(c.Level()))
		}
	}
	return reached
}

func (p *Placement) anyHolds(aps []int32, id chunk.ID) bool {
	return slices.ContainsFunc(aps, func(ap int32) bool { return p.Requires(ap) && p.Shares[ap].Has(id) })
}
