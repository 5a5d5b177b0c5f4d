package plan

import (
	"slices"

	"velmora.example/roadside.git/internal/model/placement"
)

// refitted gives an earlier plan for today's fleet. Its table stays, and so do its titles and their values. Each
// access point that it left out is given a share. The others keep theirs, unless a disk was resized, or one
// has been retired whose copies they must take over: they then change as little as in a re-plan.
func (s *start) refitted(back *placement.Placement, resized bool) (*placement.Placement, error) {
	shares := slices.Repeat([]*placement.Share{back.Table.Empty()}, len(s.in.APs))
	copy(shares, back.Planned)
	capacity, holders := slices.Clone(s.capacity), make([][]holder, back.Table.Lanes())
	leftOut, refitAll := make([]bool, len(shares)), resized
	for ap, share := range shares {
		leftOut[ap] = s.leftOut(ap, share)
		switch {
		case leftOut[ap]:
			addHolder(holders, ap, translate(s.now.Shares[ap], back.Table))
		case share.IsEmpty():
			capacity[ap] = 0
		case s.in.APs[ap].Disk == 0:
			refitAll = true
		default:
			addHolder(holders, ap, share.Cuts())
		}
	}
	if refitAll || slices.Contains(leftOut, true) {
		k, err := s.market(back.Table, capacity, holders, firm)
		if err != nil {
			return nil, err
		}
		for ap, cuts := range k.fit() {
			if refitAll || leftOut[ap] {
				shares[ap] = placement.NewShare(back.Table, cuts, nil)
			}
		}
	}
	p := placement.New(back.Table, shares)
	p.Extra = back.Extra
	return p, nil
}
