package plan

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"velmora.example/roadside.git/internal/chunk"
	"velmora.example/roadside.git/internal/parallel"
	"velmora.example/roadside.git/internal/placement"
)

const (
	// The titles that a chain has yet to move are dealt into this many batches. A link takes as
	// many of them as fit.
	batches = 96
	// The batches before lead have only old titles.
	lead = batches / 3
	// A link may outgrow these shares of the access points' budgets and disks. Those few get a part
	// of their share, and a repair brings the rest, so that they don't hold up the whole city.
	overBudget, overRoom = 0.02, 0.002
	// A link takes this part of the fleet's room. Access points that are done with it fill ahead into
	// the rest while others finish, so their backhauls never wait.
	linkPart = 0.5
	// To take leastPart, it may outgrow overRoomAtMost of the disks. Else a few full ones, such as
	// those that missed a link, would make every link tiny.
	leastPart, overRoomAtMost = 0.25, 0.1
)

// link gives a chain's next link: the placement in which as many more titles have moved as fit.
func (s *start) link(chain *placement.Placement, single bool) (*Result, error) {
	dealt := s.waiting(chain.Table)
	costs := s.costs(chain, dealt)
	taken := s.fitting(costs, single)
	if single && taken < len(dealt) {
		return nil, fmt.Errorf("%w: only %d%% of the change fits beside the active placement", ErrNoRoom, 100*taken/len(dealt))
	}
	// The batches that only make room go by themselves, so that nobody waits long for it.
	if n := slices.IndexFunc(dealt, func(batch []*placement.Entry) bool { return batch[0].Batch >= lead }); n > 0 && taken < len(dealt) {
		taken = min(taken, n)
	}
	// A batch that is too large waits for the others to make room. If all are, one goes in part.
	for turns := 0; taken == 0 && turns < len(dealt); turns++ {
		dealt, costs = append(dealt[1:], dealt[0]), append(costs[1:], costs[0])
		taken = s.fitting(costs, false)
	}
	taken = min(max(taken, 1), len(dealt))
	table, err := s.moved(chain.Table, dealt[taken:])
	if err != nil {
		return nil, err
	}
	p, diff := chain.Clone(), placement.NewDiff(s.now.Table, table, s.track)
	p.Table = table
	result := &Result{Placement: p, Incoming: make([]int64, len(p.Shares)), More: table.InChain() || !s.lists(table), Links: 1}
	shift := table.Lanes() - chain.Table.Lanes() // The last link drops the old plan's lanes.
	parallel.For(len(p.Shares), func(ap int) {
		planned := chain.Planned[ap].Cuts()
		if p.Planned[ap] = placement.NewShare(table, renumber(planned, shift), nil); p.Unconfirmed[ap] {
			return
		}
		cuts := lower(chain.Shares[ap].Cuts(), planned, func(lane int32) bool { return lane >= chain.Table.FirstLane(1, 0) })
		want, have := placement.NewShare(table, renumber(cuts, shift), nil), s.now.Shares[ap]
		want = want.With(slices.DeleteFunc(slices.Clone(have.Singles()), func(id chunk.ID) bool { return moves(id.Track, chain.Table, table) }))
		bytes, limit := diff.Bytes(have, want), s.linkRoom(ap)
		if !single {
			limit = min(limit, s.budget(ap))
		}
		if bytes > limit {
			want, bytes = s.within(want, have, limit)
		}
		p.Shares[ap], result.Incoming[ap] = want, bytes
	})
	forgetOldTables(p)
	result.Remaining = slices.Clone(result.Incoming)
	for _, cost := range costs[taken:] {
		for ap, bytes := range cost {
			result.Remaining[ap] += bytes
		}
	}
	result.Bytes = sum(result.Remaining)
	if taken < len(dealt) {
		result.Links = max(2, (len(dealt)+taken-1)/taken)
	}
	return result, nil
}

// moves reports whether a track changes its holders from one link of a chain to the next.
func moves(track chunk.TrackID, from, to *placement.Table) bool {
	next := to.Entry(track)
	return next == nil || from.Entry(track).Layer == 0 && (next.Layer == 1 || !to.InChain())
}

// deal numbers the titles of a new chain in batches. The old titles, whose copies make room, run
// ahead of the new ones, so that the links have the reserve to work with. Otherwise all are alike.
func (c *catalogue) deal(entries []placement.Entry) {
	weights, arriving := map[uint64]float64{}, map[uint64]bool{}
	for _, e := range entries {
		if slot, ok := c.slots[e.Track]; ok {
			weights[e.Title] = max(weights[e.Title], c.demand.Popularity[slot])
			arriving[e.Title] = len(e.Spans) == 0
		}
	}
	batchOf, dealt := map[uint64]uint8{}, map[bool]int{}
	for _, title := range slices.SortedFunc(maps.Keys(weights), func(a, b uint64) int {
		return cmp.Or(cmp.Compare(weights[b], weights[a]), cmp.Compare(a, b))
	}) {
		// The stride keeps the few most popular titles apart, which would else all be in one link.
		if batchOf[title] = uint8(dealt[arriving[title]] * 37 % batches); arriving[title] {
			batchOf[title] += lead
		}
		dealt[arriving[title]]++
	}
	for i := range entries {
		entries[i].Batch = batchOf[entries[i].Title]
	}
}

// waiting gives the batches that have yet to move, in order.
func (c *catalogue) waiting(table *placement.Table) [][]*placement.Entry {
	dealt, entries := make([][]*placement.Entry, math.MaxUint8+1), table.Entries()
	for i := range entries {
		if e := &entries[i]; e.Layer == 0 && c.track(e.Track) != nil {
			dealt[e.Batch] = append(dealt[e.Batch], e)
		}
	}
	return slices.DeleteFunc(dealt, func(batch []*placement.Entry) bool { return len(batch) == 0 })
}

// costs gives the bytes that each batch's move brings to each access point.
func (s *start) costs(chain *placement.Placement, dealt [][]*placement.Entry) [][]int64 {
	index := chain.Index()
	return parallel.Map(len(dealt), func(batch int) []int64 {
		bytes, holds := make([]int64, len(chain.Shares)), make([]int32, len(chain.Shares))
		var was []placement.Cut
		stamp := int32(0)
		for _, e := range dealt[batch] {
			track := s.track(e.Track)
			was = was[:0]
			chain.Table.Walk(e, func(_, lane int32, level placement.Level) { was = append(was, placement.NewCut(lane, level)) })
			chain.Table.Walk(&placement.Entry{Track: e.Track, Layer: 1, Spans: e.Next}, func(i, lane int32, level placement.Level) {
				if stamp++; int(i) < len(was) {
					for _, ap := range index.Holding(was[i].Lane(), was[i].Level()) {
						holds[ap] = stamp
					}
				}
				size := track.Size(min(i, track.Count-1))
				for _, ap := range index.Holding(lane, level) {
					if holds[ap] != stamp {
						bytes[ap] += size
					}
				}
			})
		}
		return bytes
	})
}

// fitting counts the leading batches that go in the next link: all if they fit, and else those that
// take linkPart of the room. A single switch must fit on every disk, and takes as long as it takes.
func (s *start) fitting(costs [][]int64, single bool) int {
	total, aps := make([]int64, len(s.used)), float64(len(s.used))
	var room int64
	for ap := range total {
		if !s.now.Unconfirmed[ap] {
			room += s.linkRoom(ap)
		}
	}
	usual := 0
	for taken, cost := range costs {
		var full, slow float64
		for ap, bytes := range cost {
			if total[ap] += bytes; total[ap] > s.linkRoom(ap) {
				full++
			}
			if total[ap] > s.budget(ap) {
				slow++
			}
		}
		switch part := float64(sum(total)) / float64(max(room, 1)); {
		case single && full > 0:
			return taken
		case single:
		case slow > math.Ceil(overBudget*(aps-1)) || full > overRoomAtMost*aps || part > leastPart && full > overRoom*aps:
			return usual
		case part <= linkPart || usual == 0:
			usual = taken + 1
		}
	}
	return len(costs)
}

// moved gives the table in which only these batches have yet to move, and withdrawn tracks are gone.
func (s *start) moved(table *placement.Table, waiting [][]*placement.Entry) (*placement.Table, error) {
	waits, layers := map[uint64]bool{}, table.Layers()
	for _, e := range slices.Concat(waiting...) {
		waits[e.Title] = true
	}
	if len(waiting) == 0 {
		layers = layers[1:]
	}
	var entries []placement.Entry
	for _, e := range table.Entries() {
		if s.track(e.Track) == nil {
			continue
		}
		if e.Layer == 1 || !waits[e.Title] {
			if e.Layer == 0 {
				e.Spans, e.Next, e.Batch = e.Next, nil, 0
			}
			e.Layer = uint8(len(layers) - 1)
		}
		entries = append(entries, e)
	}
	return placement.NewTable(layers, entries)
}
