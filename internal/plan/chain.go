package plan

import (
	"fmt"
	"math"
	"slices"
	"sync/atomic"

	"velmora.example/roadside.git/internal/base/parallel"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
)

const (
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

// link gives a chain's next link: the placement in which as many more of its waiting batches have moved as fit.
// Unless all do, it takes at most so many. A single switch takes all, and leaves gaps where disks have no room.
func (s *start) link(chain *placement.Placement, dealt []batch, most int, single bool) (*Result, error) {
	taken := len(dealt)
	if !single {
		taken = s.fitting(dealt, false)
	}
	if taken < len(dealt) {
		// A batch that is too large goes in part. Later links ask for the rest.
		taken = min(max(taken, 1), most)
	}
	ends := taken == len(dealt)
	result, cramped, err := s.advance(chain, dealt, taken, ends, single)
	// If disks have room for the rest only once the last batch's old copies are gone, one more link brings it.
	if err == nil && ends && taken > 0 && !single && float64(cramped) > overRoom*float64(len(s.used)) {
		ends = false
		result, _, err = s.advance(chain, dealt, taken, ends, single)
	}
	if err != nil {
		return nil, err
	}
	s.secure(result.Placement)
	result.Remaining = slices.Clone(result.Incoming)
	for _, b := range dealt[taken:] {
		for ap, bytes := range b.brings {
			result.Remaining[ap] += bytes
		}
	}
	result.Bytes = sum(result.Remaining)
	if !ends {
		result.Links += s.linksAfter(chain, dealt, taken)
	}
	return result, nil
}

// requireRoom refuses a single switch that does not fit.
func (s *start) requireRoom(dealt []batch) error {
	if taken := s.fitting(dealt, true); taken < len(dealt) {
		return fmt.Errorf("%w: only %d%% of the change fits beside the active placement", ErrNoRoom, 100*taken/len(dealt))
	}
	return nil
}

// secure has a placement that follows a new plan keep the copies which it still needs of the active one, and no others.
func (s *start) secure(p *placement.Placement) {
	if !slices.EqualFunc(p.Shares, p.Planned, sameShare) || slices.Contains(p.Unconfirmed, true) {
		dropReplaced(p, placement.New(p.Table, p.Planned).Index())
		p.KeepLastCopies(s.now.Index(), func(int32, chunk.ID) placement.Keeping { return placement.SurelyHas })
	}
	forgetOldTables(p)
}

// advance gives the link in which so many more batches have moved. Cramped counts the access points
// that have no room for all of their share beside the active one.
func (s *start) advance(chain *placement.Placement, dealt []batch, taken int, ends, single bool) (result *Result, cramped int, err error) {
	table, err := s.moved(chain.Table, dealt[taken:], ends)
	if err != nil {
		return nil, 0, err
	}
	p, diff := chain.Clone(), placement.NewDiff(s.now.Table, table, s.track)
	p.Table = table
	result = &Result{Placement: p, Incoming: make([]int64, len(p.Shares)), More: !ends || !s.lists(table), Links: 1}
	shift := table.Lanes() - chain.Table.Lanes() // The last link drops the old plan's lanes.
	paced := s.paced(dealt[:taken])
	var full atomic.Int32
	parallel.For(len(p.Shares), func(ap int) {
		planned := chain.Planned[ap].Cuts()
		p.Planned[ap] = placement.NewShare(table, renumber(planned, shift), nil)
		if p.Unconfirmed[ap] {
			return
		}
		cuts := lower(chain.Shares[ap].Cuts(), planned, func(lane int32) bool { return lane >= chain.Table.FirstLane(1, 0) })
		want, have := placement.NewShare(table, renumber(cuts, shift), nil), s.now.Shares[ap]
		want = want.With(slices.DeleteFunc(slices.Clone(have.Singles()), func(id chunk.ID) bool { return moves(id.Track, chain.Table, table) }))
		bytes, room := diff.Bytes(have, want), s.linkRoom(ap)
		limit := room
		if !single {
			limit = min(room, s.budget(ap), paced[ap])
		}
		if bytes > room && limit == room {
			full.Add(1)
		}
		if bytes > limit {
			want, bytes = s.within(want, have, limit)
		}
		p.Shares[ap], result.Incoming[ap] = want, bytes
	})
	return result, int(full.Load()), nil
}

// dropReplaced takes from a link the singles of chunks that it requires of all their planned holders.
func dropReplaced(p *placement.Placement, planned *placement.Index) {
	replaced := func(id chunk.ID) bool {
		holders := planned.Holding(p.Table.Locate(id))
		// The first test is only a quick way to the usual answer.
		return !slices.ContainsFunc(holders, func(ap int32) bool { return p.Unconfirmed[ap] }) &&
			!slices.ContainsFunc(holders, func(ap int32) bool { return !p.Shares[ap].Has(id) })
	}
	p.Shares = parallel.Map(len(p.Shares), func(ap int) *placement.Share {
		share := p.Shares[ap]
		if p.Unconfirmed[ap] {
			return share
		}
		return share.Without(slices.DeleteFunc(slices.Clone(share.Singles()), func(id chunk.ID) bool { return !replaced(id) }))
	})
}

func sameShare(a, b *placement.Share) bool { return a.Digest() == b.Digest() }

// linksAfter estimates how many links a chain needs after one that takes so many of its batches.
func (s *start) linksAfter(chain *placement.Placement, dealt []batch, taken int) int {
	f := s.newRoomForecast(chain, nil)
	for _, b := range dealt[:taken] {
		f.move(b)
	}
	var bytes, room int64
	for _, b := range dealt[taken:] {
		bytes += sum(b.brings)
	}
	for ap := range f.room {
		room += max(f.room[ap], s.workingRoom(ap))
	}
	// The last link takes all of the room.
	beforeLast := math.Ceil(float64(max(bytes-room, 0)) / (linkPart * float64(max(room, 1))))
	return min(int(beforeLast)+1, max(len(dealt)-taken, 1))
}

// moves reports whether a track changes its holders from one link of a chain to the next.
func moves(track chunk.TrackID, from, to *placement.Table) bool {
	next := to.Entry(track)
	return next == nil || from.Entry(track).Layer == 0 && (next.Layer == 1 || !to.InChain())
}

// fitting counts the leading batches that go in the next link: all if they fit, and else those that
// take linkPart of the room. A single switch must fit on every disk, and takes as long as it takes.
func (s *start) fitting(dealt []batch, single bool) int {
	total, aps := make([]int64, len(s.used)), float64(len(s.used))
	var room int64
	for ap := range total {
		if !s.now.Unconfirmed[ap] {
			room += s.linkRoom(ap)
		}
	}
	usual := 0
	for taken, b := range dealt {
		var full, slow float64
		for ap, bytes := range b.brings {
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
	return len(dealt)
}

// moved gives the table in which only these batches have yet to move, and withdrawn tracks are gone.
// If it ends the chain, it has only the new plan's layer.
func (s *start) moved(table *placement.Table, waiting []batch, ends bool) (*placement.Table, error) {
	waits, layers := map[uint64]bool{}, table.Layers()
	for _, b := range waiting {
		for _, e := range b.entries {
			waits[e.Title] = true
		}
	}
	if ends {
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
