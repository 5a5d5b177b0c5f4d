package placement

import (
	"slices"

	"velmora.example/roadside.git/internal/base/parallel"
)

// rankAfter ranks only the lanes whose confirmed cuts are not those of an earlier index, which may be nil.
func (p *Placement) rankAfter(earlier *Index) []ranking {
	changed, few := p.changedLanes(earlier)
	if !few {
		return rank(p.Table.Lanes(), p.Shares, p.Unconfirmed)
	}
	if !slices.Contains(changed, true) {
		return earlier.required
	}
	narrowed := parallel.Map(len(p.Shares), func(ap int) *Share {
		only := &Share{}
		for _, c := range p.confirmedCuts(ap) {
			if changed[c.Lane()] {
				only.cuts = append(only.cuts, c)
			}
		}
		return only
	})
	rankings := rank(p.Table.Lanes(), narrowed, nil)
	for lane := range rankings {
		if !changed[lane] {
			rankings[lane] = earlier.required[lane]
		}
	}
	return rankings
}

// changedLanes gives up once half of them have changed, since it is then quicker to rank all.
func (p *Placement) changedLanes(earlier *Index) (changed []bool, few bool) {
	if earlier == nil || earlier.p.Table.Lanes() != p.Table.Lanes() || len(earlier.p.Shares) != len(p.Shares) {
		return nil, false
	}
	changed = make([]bool, p.Table.Lanes())
	count := 0
	for ap := range p.Shares {
		for _, c := range changedCuts(earlier.p.confirmedCuts(ap), p.confirmedCuts(ap)) {
			if !changed[c.Lane()] {
				changed[c.Lane()] = true
				count++
			}
		}
		if 2*count > len(changed) {
			return nil, false
		}
	}
	return changed, true
}

func (p *Placement) confirmedCuts(ap int) []Cut {
	if p.Unconfirmed[ap] {
		return nil
	}
	return p.Shares[ap].cuts
}
