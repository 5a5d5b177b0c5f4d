package plan

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"velmora.example/roadside.git/internal/chunk"
	"velmora.example/roadside.git/internal/placement"
	"velmora.example/roadside.git/internal/plan/parallel"
)

// mostOldTables bounds the tables that a placement keeps for unreachable access points' sake.
const mostOldTables = 8

// start is the state that a repair or a link of a chain builds on.
type start struct {
	*model
	fleet Fleet
	// now is the active placement, with every access point of the input, and the reachable ones
	// confirmed and on its table.
	now   *placement.Placement
	lanes []lane
	used  []int64 // bytes on each reachable disk
}

func (m *model) start(fleet Fleet) *start {
	s := &start{model: m, fleet: fleet, now: fleet.Active.Clone(), lanes: m.lanes(fleet.Active.Table), used: make([]int64, len(m.in.APs))}
	p := s.now
	p.Number, p.Base = placement.Number{}, placement.Number{}
	for len(p.Shares) < len(m.in.APs) {
		p.Shares, p.Planned, p.Unconfirmed = append(p.Shares, p.Table.Empty()), append(p.Planned, p.Table.Empty()), append(p.Unconfirmed, false)
	}
	parallel.For(len(p.Shares), func(ap int) {
		have := p.Shares[ap]
		p.Unconfirmed[ap] = fleet.down(ap)
		switch {
		case fleet.down(ap):
		case have.Table().Digest() != p.Table.Digest():
			s.used[ap], p.Shares[ap] = have.Bytes(), placement.NewShare(p.Table, translate(have, p.Table), nil).Within(have)
		case len(have.Gaps()) > 0:
			s.used[ap] = s.bytes(have, nil)
		default:
			for _, c := range have.Cuts() {
				s.used[ap] += s.lanes[c.Lane()].bytes[c.Level()]
			}
		}
	})
	return s
}

// room gives the bytes that fit on an access point's disk beside what it has, with a share kept free.
func (s *start) room(ap int, free float64) int64 {
	return max(0, int64(float64(s.in.APs[ap].Disk)*(1-free))-s.used[ap])
}

func (s *start) budget(ap int) int64 {
	if ap < len(s.fleet.Budget) {
		return max(0, s.fleet.Budget[ap])
	}
	return math.MaxInt64
}

func (c *catalogue) size(table *placement.Table, id chunk.ID) int64 {
	if t := c.track(id.Track); t != nil && id.Index < t.Count {
		return t.Size(id.Index)
	}
	return table.Entry(id.Track).Bytes
}

// bytes gives the size of the chunks that want holds and have does not.
func (c *catalogue) bytes(want, have *placement.Share) (bytes int64) {
	for id := range want.Minus(have) {
		bytes += c.size(want.Table(), id)
	}
	return bytes
}

// within gives as much of want as an access point that holds have can get for so many bytes, the
// most valuable chunks first, and the bytes that it takes.
func (c *catalogue) within(want, have *placement.Share, limit int64) (*placement.Share, int64) {
	var byLevel [levels][]chunk.ID
	for id := range want.Minus(have) {
		_, level := want.Table().Locate(id)
		byLevel[level] = append(byLevel[level], id)
	}
	left, bytes := map[chunk.ID]bool{}, int64(0)
	for _, ids := range slices.Backward(byLevel[:]) {
		for _, id := range ids {
			if size := c.size(want.Table(), id); size <= limit-bytes {
				bytes += size
			} else {
				left[id] = true
			}
		}
	}
	if len(left) == 0 {
		return want, bytes
	}
	return want.Restrict(func(id chunk.ID) bool { return !left[id] }), bytes
}

// lower gives, for each lane that accept takes, the lower of two cut-offs, and a's for the rest.
func lower(a, b []placement.Cut, accept func(lane int32) bool) []placement.Cut {
	cuts := append(make([]placement.Cut, 0, len(a)), a...)
	if slices.Equal(a, b) {
		return cuts
	}
	for _, c := range b {
		if accept(c.Lane()) {
			cuts = append(cuts, c)
		}
	}
	slices.Sort(cuts)
	return slices.CompactFunc(cuts, func(c, d placement.Cut) bool { return c.Lane() == d.Lane() })
}

// forgetOldTables empties the shares of long unreachable access points where that spares the
// placement a table, starting with the tables that the fewest need.
func forgetOldTables(p *placement.Placement) {
	users := map[placement.Digest]int{}
	for _, s := range p.Shares {
		if d := s.Table().Digest(); d != p.Table.Digest() && len(s.Cuts()) > 0 {
			users[d]++
		}
	}
	kept := slices.SortedFunc(maps.Keys(users), func(a, b placement.Digest) int {
		return cmp.Or(cmp.Compare(users[b], users[a]), slices.Compare(a[:], b[:]))
	})
	kept = append(kept[:min(len(kept), mostOldTables)], p.Table.Digest())
	for ap, s := range p.Shares {
		if !slices.Contains(kept, s.Table().Digest()) {
			p.Shares[ap] = p.Table.Empty()
		}
	}
}
