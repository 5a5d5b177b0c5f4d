package rollout

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"sync"

	"velmora.example/roadside.git/internal/base/parallel"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/placement"
)

// Blobs is the origin's store of placements, by their SHA-256.
type Blobs interface {
	Get(digest placement.Digest) ([]byte, error)
	// Put returns once the bytes are durable on a majority of origin nodes.
	Put(encoded []byte) error
}

// Snapshot is a State with its placements loaded. It never changes.
type Snapshot struct {
	State *State
	// Active and Pending are nil where the state has none.
	Active, Pending *Layout
}

// Load fetches the state's placements, except those that one of the earlier snapshots, which may
// be nil, has. It takes about a second for each placement of the reference city.
func Load(state *State, blobs Blobs, earlier ...*Snapshot) (s *Snapshot, err error) {
	s = &Snapshot{State: state}
	if s.Active, err = loadLayout(state.Active, blobs, earlier); err != nil {
		return nil, err
	}
	if s.Pending, err = loadLayout(state.Pending, blobs, earlier); err != nil {
		return nil, err
	}
	return s, nil
}

func loadLayout(e *Entry, blobs Blobs, earlier []*Snapshot) (*Layout, error) {
	if e == nil {
		return nil, nil
	}
	var last *Layout
	for _, s := range earlier {
		for _, l := range s.layouts() {
			if l.Digest == e.Record.Placement {
				return l, nil
			}
			last = l
		}
	}
	p, err := loadPlacement(e, blobs)
	if err != nil {
		return nil, err
	}
	l := layoutAfter(last, p, e.Record.Placement)
	l.slow = e.Slow
	return l, nil
}

func loadPlacement(e *Entry, blobs Blobs) (*placement.Placement, error) {
	encoded, err := blobs.Get(e.Record.Placement)
	if err != nil {
		return nil, fmt.Errorf("placement %s: %w", e.Record.Number, err)
	}
	if sha256.Sum256(encoded) != e.Record.Placement {
		return nil, fmt.Errorf("placement %s doesn't match its digest", e.Record.Number)
	}
	return placement.Decode(encoded)
}

func (s *Snapshot) layouts() (layouts []*Layout) {
	if s == nil {
		return nil
	}
	for _, l := range []*Layout{s.Active, s.Pending} {
		if l != nil {
			layouts = append(layouts, l)
		}
	}
	return layouts
}

// Newest gives the pending placement, or else the active one, or nil.
func (s *Snapshot) Newest() *Layout {
	if s.Pending != nil {
		return s.Pending
	}
	return s.Active
}

// Pressed reports whether an access point's filling ahead goes before staging on its backhaul.
func (s *Snapshot) Pressed(ap int32) bool {
	return s.Newest().rises && listed(cmp.Or(s.State.Pending, s.State.Active).Pressed, ap)
}

// Table gives a track table that the snapshot's orders may name, or nil.
func (s *Snapshot) Table(digest placement.Digest) *placement.Table {
	for _, l := range s.layouts() {
		if t := l.tables[digest]; t != nil {
			return t
		}
	}
	return nil
}

// Layout is a placement, with what it takes to make orders from it.
type Layout struct {
	*placement.Placement
	Digest placement.Digest
	index  *placement.Index
	tree   func() *placement.Tree
	tables map[placement.Digest]*placement.Table
	// search is for the planned chunks that it has no copy of.
	search func() duty.Search
	// unconfirmedBytes and isShort keep the answers of meanUnconfirmed and lacksCopies.
	unconfirmedBytes func() int64
	isShort          func() bool
	// end is the table that its chain ends with, but with its own lanes. If it is a step, and rises, end is the
	// risen table. Otherwise it is nil.
	end   *placement.Table
	rises bool

	// The leader asks these at every step: whether each access point has or is meant to have copies,
	// whether its share is on an older table, and whether any share is not as planned.
	holds, behind []bool
	altered       bool
	// lean is the placement's Lean: what made way for a repair is not filled ahead.
	lean bool
	// common has the early chunks whose target is every confirmed access point. Nobody else can stand
	// in for one that lacks them, however busy it is, so it fills them ahead while rounds come and go.
	common *placement.Share
	// slow is its entry's Slow.
	slow []int32
	// gapped lists, for each access point, the lanes in which its share has gaps.
	gapped [][]int32
	// chunkBytes is the largest of its tracks' mean chunks.
	chunkBytes int64
}

// NewLayout prepares a placement whose encoding has the given digest.
func NewLayout(p *placement.Placement, digest placement.Digest) *Layout {
	return layoutAfter(nil, p, digest)
}

// layoutAfter is NewLayout with the help of an earlier layout, or of nil.
func layoutAfter(earlier *Layout, p *placement.Placement, digest placement.Digest) *Layout {
	var known *placement.Index
	if earlier != nil {
		known = earlier.index
	}
	return layoutOf(p, p.IndexAfter(known), digest)
}

func layoutOf(p *placement.Placement, index *placement.Index, digest placement.Digest) *Layout {
	l := &Layout{Placement: p, Digest: digest, index: index, tables: map[placement.Digest]*placement.Table{p.Table.Digest(): p.Table}}
	l.tree = sync.OnceValue(p.Tree)
	l.unconfirmedBytes, l.isShort = sync.OnceValue(l.meanUnconfirmed), sync.OnceValue(l.lacksCopies)
	l.search = sync.OnceValue(func() duty.Search { return duty.NewSearch(index.Unheld()) })
	for ap, s := range p.Shares {
		l.tables[s.Table().Digest()] = s.Table()
		l.holds = append(l.holds, !s.IsEmpty() || !p.Planned[ap].IsEmpty())
		l.behind = append(l.behind, s.Table().Digest() != p.Table.Digest())
		l.altered = l.altered || s.Digest() != p.Planned[ap].Digest()
	}
	l.gapped = parallel.Map(len(p.Shares), func(ap int) []int32 { return gappedLanes(p.Shares[ap]) })
	l.chunkBytes = p.Table.LargestChunk()
	switch {
	case p.Table.InChain():
		l.end = chainEnd(p.Table)
	case p.Table.Rises():
		l.end, l.rises = p.Table.Risen(), true
	}
	if l.end != nil {
		l.tables[l.end.Digest()] = l.end
	}
	l.lean = p.Lean()
	if l.lean && l.end == nil {
		l.common = l.index.Everywhere()
	}
	return l
}

// inGoal reports whether the plan, as it will be at the end of any chain, has a share for an access point.
func (l *Layout) inGoal(ap int32) bool { return l.Planned[ap].CutsInto(len(l.Table.Layers()) - 1) }

// doesWithout reports whether an access point that an earlier placement, if any, required is now unconfirmed.
func (l *Layout) doesWithout(earlier *Layout) bool {
	for ap, unconfirmed := range l.Unconfirmed {
		if unconfirmed && earlier != nil && earlier.Requires(int32(ap)) {
			return true
		}
	}
	return false
}

// Rises reports whether it is a step with more to come.
func (l *Layout) Rises() bool { return l.rises }

// Index gives the placement's index, which is already built.
func (l *Layout) Index() *placement.Index { return l.index }

// Tree gives the placement's tree, which is built once.
func (l *Layout) Tree() *placement.Tree { return l.tree() }

func chainEnd(t *placement.Table) *placement.Table {
	var entries []placement.Entry
	for _, e := range t.Entries() {
		if len(e.Next) > 0 {
			e.Layer, e.Spans, e.Next = 1, e.Next, nil
		}
		if e.Layer == 1 {
			entries = append(entries, e)
		}
	}
	end, _ := placement.NewTable(t.Layers(), entries) // t has passed the same checks
	return end
}

// Ahead gives what later placements will ask of an access point, or nil: its share at the end of
// the chain or the steps, or else what it was planned to hold and has missed or been let off, or else what
// a repair must ask of it.
func (l *Layout) Ahead(ap int32) *placement.Share {
	switch {
	case int(ap) >= len(l.Planned):
		return nil
	case l.end != nil:
		return placement.NewShare(l.end, l.Planned[ap].Cuts(), nil)
	case l.Planned[ap].Digest() != l.Shares[ap].Digest() && (!l.lean || l.behind[ap] || l.letOff(ap)):
		return l.Planned[ap]
	case l.lean && l.Requires(ap) && !l.Planned[ap].IsEmpty() && !l.Shares[ap].Covers(l.common):
		return l.common
	}
	return nil
}

// letOff reports whether an access point has a gap in its planned share.
func (l *Layout) letOff(ap int32) bool {
	for id, held := range l.Shares[ap].Exceptions() {
		if held || l.Planned[ap].Has(id) {
			return !held
		}
	}
	return false
}

// continuing reports whether the next plan is a link of the chain that has begun.
func (s *Snapshot) continuing() bool {
	return s.Active != nil && s.Active.Table.InChain()
}

// stepping reports whether the active placement is a release's step, and more are to come before its deadline.
func (s *Snapshot) stepping() bool {
	return s.Active != nil && s.State.Active.MoreSteps && !s.continuing()
}

// underWay reports whether a plan has begun to go out, and goes on whatever is held back.
func (s *Snapshot) underWay() bool { return s.continuing() || s.stepping() }

// pendingIsFilledAhead reports whether the access points would go on filling the pending placement's copies without it.
func (s *Snapshot) pendingIsFilledAhead() bool {
	return s.continuing() || s.Active != nil && s.State.Pending.StepSeconds > 0 && (s.stepping() || s.Active.rises)
}
