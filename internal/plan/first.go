package plan

import (
	"fmt"
	"math"
	"slices"

	"velmora.example/roadside.git/internal/base/parallel"
	"velmora.example/roadside.git/internal/model/placement"
)

// First plans from nothing. Every access point is taken to be reachable and empty.
func First(in *Input) (*placement.Placement, error) {
	if err := in.Check(); err != nil {
		return nil, err
	}
	return newModel(in).plan(Fleet{}, inertia{})
}

// fits checks the input, and that it knows every access point of a placement, which may be nil.
func (in *Input) fits(p *placement.Placement) error {
	if p != nil && len(p.Shares) > len(in.APs) {
		return fmt.Errorf("the placement has %d access points, but the input only %d", len(p.Shares), len(in.APs))
	}
	return in.Check()
}

func marked(marks []bool, ap int) bool { return ap < len(marks) && marks[ap] }

func (f Fleet) down(ap int) bool { return marked(f.Down, ap) }

// plan gives the best placement for the reachable access points, whether or not it fits beside
// the active one.
func (m *model) plan(fleet Fleet, stay inertia) (*placement.Placement, error) {
	var inPlace *placement.Table
	if fleet.Active != nil {
		inPlace = fleet.Active.Table
	}
	table, err := m.table(inPlace, stay)
	if err != nil {
		return nil, err
	}
	capacity, holders := m.in.Capacities(), make([][]holder, table.Lanes())
	for ap, limit := range fleet.limits {
		capacity[ap] = min(capacity[ap], limit)
	}
	for ap := range int32(len(capacity)) {
		if fleet.down(int(ap)) && !marked(fleet.Away, int(ap)) {
			capacity[ap] = 0
		} else if fleet.Active != nil {
			cuts := translate(fleet.Active.Share(ap), table)
			if fleet.forCrowds && m.in.APs[ap].ExpectsCrowd {
				cuts = withSmallerRungs(table, cuts)
			}
			addHolder(holders, int(ap), cuts)
		}
	}
	k, err := m.market(table, capacity, holders, stay)
	if err != nil {
		return nil, err
	}
	cuts := k.fit()
	table, err = m.trimmed(table, cuts)
	if err != nil {
		return nil, err
	}
	p := placement.New(table, parallel.Map(len(cuts), func(ap int) *placement.Share {
		return placement.NewShare(table, cuts[ap], nil)
	}))
	p.Extra = m.extra(k.lanes, p.Shares)
	return p, nil
}

// addHolder lists an access point in each lane that it has a cut in.
func addHolder(byLane [][]holder, ap int, cuts []placement.Cut) {
	for _, c := range cuts {
		byLane[c.Lane()] = append(byLane[c.Lane()], holder{int32(ap), int16(c.Level())})
	}
}

// extra gives the thousandths of the late copies that must go to leave the reserve free.
func (m *model) extra(lanes []lane, shares []*placement.Share) uint16 {
	var beyond, late float64
	for ap, s := range shares {
		beyond += max(0, float64(held(lanes, s))-(1-m.in.reserve())*float64(m.in.APs[ap].Disk))
		for _, c := range s.Cuts() {
			if l := &lanes[c.Lane()]; !l.early {
				late += float64(l.bytes[c.Level()])
			}
		}
	}
	return uint16(math.Round(1000 * min(beyond/max(late, 1), 1)))
}

// translate gives the cuts on another table that stand for a share's. A band that is cut into
// another number of lanes there has none.
func translate(s *placement.Share, to *placement.Table) (cuts []placement.Cut) {
	from := s.Table()
	for layer, bands := range to.Layers() {
		source := min(layer, len(from.Layers())-1)
		if !to.InChain() {
			source = len(from.Layers()) - 1
		}
		rest := s.Cuts()
		for i, b := range bands {
			same := slices.Index(from.Layers()[source], b)
			if same < 0 {
				continue
			}
			first, end := from.FirstLane(source, same), from.FirstLane(source, same+1)
			for ; len(rest) > 0 && rest[0].Lane() < end; rest = rest[1:] {
				c := rest[0]
				if c.Lane() >= first {
					cuts = append(cuts, placement.NewCut(to.FirstLane(layer, i)+c.Lane()-first, c.Level()))
				}
			}
		}
	}
	return cuts
}
