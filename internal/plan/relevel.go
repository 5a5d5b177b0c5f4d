package plan

import (
	"slices"
	"sort"

	"velmora.example/roadside.git/internal/base/parallel"
	"velmora.example/roadside.git/internal/model/placement"
)

// The lanes' rankings follow the roads and the disks, and a change of titles changes neither. So such a change
// can keep every cut-off, and move only levels. journal/levels-only.md has the trials.
const (
	// Rankings suit a new title if they were made for many like it. So leastStaying tracks must stay, and half of all.
	leastStaying = 500
	// A cut-off is rounded to the levels that its lane has. With under leastPerLane chunks in the mean lane, that
	// costs up to 0.6 points of miss.
	leastPerLane = 350
	// The copies of access points that are down stay planned, and are left to repair. One that is new waits for the
	// next plan that ranks. Beyond mostNew of the fleet, such a plan is worth its time now.
	mostNew = 0.02
	// To fit a disk, its lanes take turns in moving their cut-offs by a level, one in fitTurns at a time.
	fitTurns = 16
	// A lane's lowest cut-off begins to rise only after lastCopyTurns, on a disk that has little else to give up.
	lastCopyTurns = levelsPerOctave * fitTurns
)

// relevelled is the active plan, with other levels in its table.
type relevelled struct {
	table *placement.Table
	lanes []lane
	// cuts are the planned ones, and raise says by how many turns each access point's must rise to fit its disk.
	cuts  [][]placement.Cut
	raise []int
	// lowest has each lane's lowest cut-off. That one holds the lane's last copies, and stays unless the change is small.
	// So whether a chunk has any copy follows from its level alone, which steps move only toward its goal.
	lowest []int
	// first is the lane at which the turns begin.
	first int
	// wholeLifelines says that the disks can afford a copy of all of the smallest rung.
	wholeLifelines bool
	// small says that only the titles that arrive have new levels.
	small bool
	// copies gives, for each band and level, the holders of the mean lane.
	copies [][levels]float32
}

// relevel gives the best levels, or nil if the active plan's cut-offs don't suit the change.
func (s *start) relevel(change Change) (*relevelled, error) {
	if !s.suitsFleet(change) {
		return nil, nil //nolint:nilnil // The caller then ranks the lanes anew.
	}
	v := s.values(s.now.Table)
	if !s.suitsCatalogue(v) {
		return nil, nil //nolint:nilnil // As above.
	}
	r := &relevelled{wholeLifelines: v.smallestBytes() <= lifelineShare*float64(sum(s.capacity))}
	r.cuts = parallel.Map(len(s.used), func(ap int) []placement.Cut { return r.kept(s.now.Planned[ap], s.lanes) })
	r.lowest = placement.LowestCutOffs(s.now.Table, r.cuts)
	room := 0.0
	for ap, cuts := range r.cuts {
		if len(cuts) > 0 {
			room += float64(s.capacity[ap])
		}
	}
	stay := change.inertia()
	stay.catchUp = stay.catchUp && !change.Continues // Its table says which tracks are to catch up.
	l := newLevelling(v, s.now.Table, r.cuts, stay)
	price, fewestTurns := l.filling(room), -levelSlack*fitTurns
	own := l.onlyFor(s.arriving(v))
	unfinished := change.Rest || change.Continues || s.now.Table.Rises()
	r.small = !unfinished && !isRelease(own, l, price, room)
	if r.small {
		l, price, fewestTurns = own, 0, 0
	}
	l.set(price)
	r.copies = l.copies
	table, err := v.table()
	if err != nil {
		return nil, err
	}
	r.table, err = s.trimmed(table, r.cuts)
	if err != nil {
		return nil, err
	}
	r.lanes, r.first = s.model.lanes(r.table), int(r.table.Digest()[0])
	r.raise = parallel.Map(len(r.cuts), func(ap int) int { return r.fit(ap, s.capacity[ap], fewestTurns) })
	return r, nil
}

// suitsFleet reports whether the active plan was made for these disks, or nearly. Steps that have begun go on whoever has come.
func (s *start) suitsFleet(change Change) bool {
	unplanned, rises := 0.0, s.now.Table.Rises()
	for ap, planned := range s.now.Planned {
		bytes := held(s.lanes, planned)
		// Withdrawn tracks count at their mean size, so a full disk may seem a little too full.
		overfull := float64(bytes) > (1+smallChange)*float64(s.capacity[ap])
		waitsForEnd := rises && s.capacity[ap] > 0 && s.used[ap] <= s.in.APs[ap].Disk
		if overfull && !waitsForEnd {
			return false
		}
		if !s.fleet.down(ap) && 2*bytes < s.capacity[ap] {
			unplanned++
		}
	}
	return change.Continues || unplanned <= mostNew*float64(len(s.used))
}

// suitsCatalogue reports whether the active plan has the lanes for these values, and was made for tracks like theirs.
func (s *start) suitsCatalogue(v *values) bool {
	staying, full, chunks := 0, 0, 0
	for _, t := range s.in.Tracks {
		chunks += int(t.Count)
		if t.Full == 0 {
			full++
			staying += min(len(spansIn(s.now.Table, t.ID)), 1)
		}
	}
	large := staying >= max(leastStaying, full/2) && chunks >= leastPerLane*int(s.now.Table.Lanes())
	return (large || s.in.AnyCatalogue) && slices.Equal(v.bands, s.now.Table.Layers()[0])
}

// kept gives a share's cuts. A lifeline that holds all of its lane goes on doing so, however low a new title's level is.
func (r *relevelled) kept(share *placement.Share, lanes []lane) []placement.Cut {
	cuts := slices.Clone(share.Cuts())
	for i, c := range cuts {
		l := &lanes[c.Lane()]
		if r.wholeLifelines && l.smallest && int(c.Level()) <= l.bottom {
			cuts[i] = placement.NewCut(c.Lane(), 1)
		}
	}
	return cuts
}

// smallestBytes gives the size of the lowest rung, or 0 if there is only one.
func (v *values) smallestBytes() (bytes float64) {
	lowest := v.bands[len(v.bands)-1].Rung
	for _, e := range v.entries {
		if lowest > 0 && e.Count() > 0 && e.Spans[0].Rung == lowest {
			bytes += float64(e.Bytes) * float64(e.Count())
		}
	}
	return bytes
}

// cutOff gives an access point's cut-off after so many turns. Each table begins at another lane, or a
// long run of small changes would wear the same ones down.
func (r *relevelled) cutOff(ap int, c placement.Cut, turns int) int {
	lowest := 0
	if !r.small {
		lowest = r.lowest[c.Lane()]
	}
	if int(c.Level()) == lowest {
		turns = max(turns-lastCopyTurns, 0)
	}
	turn := (int(c.Lane()) + ap + r.first) % fitTurns
	return min(max((int(c.Level())*fitTurns+turns+turn)/fitTurns, lowest, 1), levels)
}

// fit gives the fewest turns after which an access point's cuts fit its disk, but no fewer than so many.
// A disk with room to spare goes below zero.
func (r *relevelled) fit(ap int, capacity int64, fewest int) int {
	fits := func(turns int) bool {
		bytes := int64(0)
		for _, c := range r.cuts[ap] {
			bytes += r.lanes[c.Lane()].bytes[r.cutOff(ap, c, turns)]
		}
		return bytes <= capacity
	}
	// Most need few turns, so the search widens from none.
	low, high := max(fewest, 0)-1, max(fewest, 0)
	for stride := 1; !fits(high); stride *= 2 {
		low, high = high, high+stride
	}
	for stride := 1; low >= fewest && high <= 0 && fits(low); stride *= 2 {
		low, high = max(low-stride, fewest-1), low
	}
	return low + 1 + sort.Search(high-low-1, func(i int) bool { return fits(low + 1 + i) })
}

// fitted gives some cuts of an access point after its turns.
func (r *relevelled) fitted(ap int, cuts []placement.Cut) []placement.Cut {
	moved := make([]placement.Cut, 0, len(cuts))
	for _, c := range cuts {
		if cutOff := r.cutOff(ap, c, r.raise[ap]); cutOff < levels {
			moved = append(moved, placement.NewCut(c.Lane(), placement.Level(cutOff)))
		}
	}
	return moved
}

// plan gives the plan itself.
func (r *relevelled) plan(m *model) *placement.Placement {
	p := placement.New(r.table, parallel.Map(len(r.cuts), func(ap int) *placement.Share {
		return placement.NewShare(r.table, r.fitted(ap, r.cuts[ap]), nil)
	}))
	p.Extra = m.extra(r.lanes, p.Shares)
	return p
}
