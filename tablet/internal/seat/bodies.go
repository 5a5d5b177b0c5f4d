package seat

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"

	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/media/container"
	"velmora.example/roadside.git/internal/media/mix"
	"velmora.example/roadside.git/tablet/internal/playback"
	"velmora.example/roadside.git/tablet/internal/spool"
	"velmora.example/roadside.git/tablet/internal/task"
)

// A player whose answer is cut short asks again and joins the two, by a range or by skipping what it has. Its request
// need not show which. So a chunk's URL has one body: some filler, and then the chunk in one rung. Filler is added only
// until the chunk is begun, and both are saved before a byte of them goes out. journal/one-body.md has the reasons.

// bodies has what a view's URLs have been answered with. Its locks come before the engine's.
type bodies struct {
	// saving is held for a save, and comes before mu. Picture and sound that wait for one share the next.
	saving pause.Lock
	mu     sync.Mutex
	feeds  []savedBodies
	// gap is the view's, as feeds has it.
	gap *playback.Gap
	// unsaved is set while the spool lacks some of that.
	unsaved bool
	save    func([]savedBodies) error
}

// savedBodies are those of one feed's chunks.
type savedBodies struct {
	Tracks []int `cbor:"1,keyasint"`
	// Begun has a byte for each chunk: 0 if none of it has gone out, and otherwise 1 more than its rung.
	Begun []byte `cbor:"2,keyasint"`
	// Fillers counts those before each chunk that has any.
	Fillers map[int32]int `cbor:"3,keyasint,omitempty"`
	// Edges has the counters of MPEG-TS where a chunk meets the one before it, from when the first of the two is begun until the other is.
	Edges map[int32]container.Counters `cbor:"5,keyasint,omitempty"`
	// Splices has the ends of each chunk that was fitted to a neighbour in another rung.
	Splices map[int32]container.Ends `cbor:"6,keyasint,omitempty"`
	Gap     *savedGap                `cbor:"7,keyasint,omitempty"`
}

// join fits a chunk that has just been begun to its neighbours.
func (s *savedBodies) join(index int32, own container.Ends) {
	if s.Edges == nil {
		s.Edges = map[int32]container.Counters{}
	}
	if s.Splices == nil {
		s.Splices = map[int32]container.Ends{}
	}
	meet := func(edge, neighbour int32, own container.Counters) container.Counters {
		theirs := s.Edges[edge]
		if theirs == nil || neighbour < 0 || int(neighbour) == len(s.Begun) || s.Begun[neighbour] == 0 {
			s.Edges[edge] = own
			return nil
		}
		delete(s.Edges, edge)
		if s.Begun[neighbour] == s.Begun[index] || maps.Equal(theirs, own) {
			return nil
		}
		return theirs
	}
	splice := container.Ends{First: meet(index, index-1, own.First), Next: meet(index+1, index+1, own.Next)}
	if splice.First != nil || splice.Next != nil {
		s.Splices[index] = splice
	}
}

// of needs the lock, which the result must not outlive.
func (b *bodies) of(f playback.Feed) *savedBodies {
	at := slices.IndexFunc(b.feeds, func(s savedBodies) bool { return slices.Equal(s.Tracks, f.Tracks()) })
	if at < 0 {
		at = len(b.feeds)
		b.feeds = append(b.feeds, savedBodies{Tracks: f.Tracks(), Begun: make([]byte, f.Len())})
	}
	return &b.feeds[at]
}

// A Body is that of one chunk's URL.
type Body struct {
	*bodies
	view  playback.View
	feed  playback.Feed
	index int32
	// variant is nil for a published file.
	variant *mix.Variant
}

// Body gives that of a chunk of one of the view's feeds. variant is nil for a published file.
func (v *View) Body(f playback.Feed, index int32, variant *mix.Variant) *Body {
	return &Body{bodies: v.bodies, view: v.View, feed: f, index: index, variant: variant}
}

// EndFiller is begin for a published chunk, whose answer to a range must state the whole's length.
func (b *Body) EndFiller() {
	_ = b.settle(0, container.Ends{}) // It has no other rung.
}

// Fit gives a mixed chunk, which has been begun, as it goes out.
func (b *Body) Fit(rung int, chunk []byte) ([]byte, error) {
	b.mu.Lock()
	splice := b.of(b.feed).Splices[b.index]
	b.mu.Unlock()
	return b.variant.Fit(b.feed.Tracks()[rung], b.index, chunk, splice)
}

// Part gives the chunk in the rung that it was begun in, if it was.
func (b *Body) Part() (part fetch.Part, begun bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	mark := int(b.of(b.feed).Begun[b.index])
	return fetch.Part{Index: b.index, Rung: max(mark-1, 0)}, mark > 0
}

// Fillers counts those that go before the chunk.
func (b *Body) Fillers() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.of(b.feed).Fillers[b.index]
}

// HasFiller reports whether the body has so many fillers. It adds what is missing, if it still may.
func (b *Body) HasFiller(count int) bool {
	b.saving.Lock()
	defer b.saving.Unlock()
	b.mu.Lock()
	defer b.mu.Unlock()
	s := b.of(b.feed)
	had := s.Fillers[b.index]
	if count <= had || s.Begun[b.index] > 0 {
		return count <= had
	}
	if s.Fillers == nil {
		s.Fillers = map[int32]int{}
	}
	s.Fillers[b.index] = count
	b.unsaved = true
	if b.saveAs(b.feeds) != nil { // Nobody may see the count until it is saved.
		s.Fillers[b.index] = had
		return false
	}
	b.unsaved = false
	return true
}

// settle ends the filler, and chooses the rung. It fails if another has been chosen.
func (b *Body) settle(rung int, ends container.Ends) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	s, mark := b.of(b.feed), byte(rung+1)
	if s.Begun[b.index] != 0 && s.Begun[b.index] != mark {
		return playback.ErrOtherRung
	}
	isNew := s.Begun[b.index] == 0
	b.unsaved = b.unsaved || isNew
	s.Begun[b.index] = mark
	if isNew && len(ends.First) > 0 {
		s.join(b.index, ends)
	}
	return nil
}

// Begin settles the body, and starts to save it. saved waits for that, and must have succeeded before the chunk's first byte goes out.
func (b *Body) Begin(rung int, chunk []byte) (saved func() error, err error) {
	var ends container.Ends
	if b.variant != nil {
		ends = b.variant.Ends(b.feed.Tracks()[rung], b.index, chunk)
	}
	err = b.settle(rung, ends)
	if err != nil {
		return nil, err
	}
	return task.InBackground(b.flush), nil
}

// flush returns once the spool has all that was noted before the call. Other chunks are begun meanwhile.
func (b *bodies) flush() error {
	b.saving.Lock()
	defer b.saving.Unlock()
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.unsaved {
		return nil
	}
	feeds := slices.Clone(b.feeds)
	for i := range feeds {
		s := &feeds[i]
		s.Begun, s.Fillers, s.Edges, s.Splices = slices.Clone(s.Begun), maps.Clone(s.Fillers), maps.Clone(s.Edges), maps.Clone(s.Splices)
	}
	b.unsaved = false
	b.mu.Unlock()
	err := b.saveAs(feeds)
	b.mu.Lock()
	b.unsaved = b.unsaved || err != nil
	return err
}

func (b *bodies) saveAs(feeds []savedBodies) error {
	err := b.save(feeds)
	if err != nil {
		return fmt.Errorf("the view can't be saved: %w: %w", spool.ErrUnavailable, err)
	}
	return nil
}

// Take waits for the chunk. One that is no longer held in the rung that it was begun in is fetched in that rung.
func (b *Body) Take(ctx context.Context, p playback.Pace) ([]byte, fetch.Part, error) {
	from := b.feed
	only, begun := b.Part()
	switch {
	case !begun || len(from.Tracks()) == 1:
	case from.Holds(only):
		p.Only = &only
	default:
		from = b.view.Feed(from.Tracks()[only.Rung])
	}
	chunk, part, err := from.Take(ctx, b.index, p)
	if begun {
		part = only
	}
	return chunk, part, err
}

// savedGap is a gap in its feed's part of the view's file.
type savedGap struct {
	Index int32  `cbor:"1,keyasint"`
	Cause []byte `cbor:"2,keyasint"`
}

// SaveGap lets a gap, or its end, outlast a restart.
func (v *View) SaveGap() {
	if !v.noteGap() {
		return
	}
	err := v.bodies.flush()
	if err != nil {
		slog.Warn("a restart would forget where a film has ended", "error", err)
	}
}

// noteGap reports whether the spool may lack the view's gap, or its end.
func (v *View) noteGap() (isUnsaved bool) {
	b := v.bodies
	b.mu.Lock()
	defer b.mu.Unlock()
	g := v.Gap()
	if g == b.gap {
		return g != nil // Another request may still be saving it.
	}
	b.gap, b.unsaved = g, true
	for i := range b.feeds {
		b.feeds[i].Gap = nil
	}
	if g != nil {
		b.of(v.Feed(g.Tracks...)).Gap = &savedGap{g.Index, []byte(g.Cause.Error())}
	}
	return true
}

// recallGap is for a view that has just been given its bodies.
func (v *View) recallGap() {
	b := v.bodies
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, saved := range b.feeds {
		if saved.Gap != nil {
			v.RestoreGap(playback.Gap{Tracks: saved.Tracks, Index: saved.Gap.Index, Cause: errors.New(string(saved.Gap.Cause))})
		}
	}
	b.gap = v.Gap()
}
