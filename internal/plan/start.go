package plan

import (
	"iter"
	"math"
	"slices"

	"velmora.example/roadside.git/internal/base/parallel"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
)

// start is the state that a repair or a link of a chain builds on.
type start struct {
	*model
	fleet Fleet
	// now is the active placement, with every access point of the input, and the reachable ones
	// confirmed and on its table.
	now   *placement.Placement
	lanes []lane
	// The bytes on each reachable disk, and the most that a plan may put there.
	used, capacity []int64
	// returned marks the access points that the active placement does without.
	returned []bool
	// renamed says that now has republished tracks in the places of their former versions.
	renamed bool
}

func (m *model) start(fleet Fleet) *start {
	s := &start{model: m, fleet: fleet, now: fleet.Active.Clone(), lanes: m.lanes(fleet.Active.Table), used: make([]int64, len(m.in.APs))}
	s.capacity = m.in.Capacities()
	p := s.now
	p.Number, p.Base = placement.Number{}, placement.Number{}
	p.Grow(len(m.in.APs))
	s.returned = slices.Clone(p.Unconfirmed)
	home := newHomecoming(s)
	parallel.For(len(p.Shares), func(ap int) {
		have := p.Shares[ap]
		p.Unconfirmed[ap] = fleet.down(ap)
		switch {
		case fleet.down(ap):
		case home.takeBack(ap):
			s.used[ap] = s.bytes(have, nil)
		default:
			s.used[ap] = held(s.lanes, have)
			for id, single := range have.Exceptions() {
				if single {
					s.used[ap] += s.size(p.Table, id)
				} else {
					s.used[ap] -= s.size(p.Table, id)
				}
			}
		}
	})
	return s
}

// room gives the bytes that fit on an access point's disk beside what it has. It keeps back a part
// of what plans leave free, but no more than a share of the disk.
func (s *start) room(ap int, part, most float64) int64 {
	disk := s.in.APs[ap].Disk
	return disk - int64(math.Ceil(min(part*float64(disk-s.capacity[ap]), most*float64(disk)))) - s.used[ap]
}

// linkKeptFree is the most of a disk that a link leaves for relay and staging. It is short-lived, so it
// leaves less than a repair does.
const linkKeptFree = KeptFree / 3

// linkRoom is the room for a link of a chain, whose old copies are soon collected.
func (s *start) linkRoom(ap int) int64 { return max(0, s.room(ap, 0.25, linkKeptFree)) }

// repairRoom is the room for a repair, whose copies stay. It is negative on a disk that is too full.
func (s *start) repairRoom(ap int) int64 { return s.room(ap, 0.6, KeptFree) }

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
	ids, bytes := c.beyond(want.Table(), slices.Collect(want.Minus(have)), limit, func(id chunk.ID) int {
		_, level := want.Table().Locate(id)
		return int(level)
	})
	if len(ids) == 0 {
		return want, bytes
	}
	return want.Within(want.Without(ids)), bytes
}

// beyond takes chunks up to a limit, those of the highest rank first. It gives those that are left, and the bytes that it took.
func (c *catalogue) beyond(table *placement.Table, ids []chunk.ID, limit int64, rank func(chunk.ID) int) (left []chunk.ID, bytes int64) {
	var byRank [levels][]chunk.ID
	for _, id := range ids {
		at := rank(id)
		byRank[at] = append(byRank[at], id)
	}
	for _, ids := range slices.Backward(byRank[:]) {
		for _, id := range ids {
			if size := c.size(table, id); size <= limit-bytes {
				bytes += size
			} else {
				left = append(left, id)
			}
		}
	}
	return left, bytes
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

// below yields the cuts that go further down than the planned ones, or are in other lanes.
func below(cuts, planned []placement.Cut) iter.Seq[placement.Cut] {
	return func(yield func(placement.Cut) bool) {
		rest := planned
		for _, c := range cuts {
			for len(rest) > 0 && rest[0].Lane() < c.Lane() {
				rest = rest[1:]
			}
			asPlanned := len(rest) > 0 && rest[0] <= c
			if !asPlanned && !yield(c) {
				return
			}
		}
	}
}
