package tablet

import (
	"math"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/guide"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/tablet/internal/edition"
)

// Seconds by which a player may be late in asking for a chunk: before it counts as paused, and
// before fetching stops, since HLS has no way to say that a player has gone or changed rendition.
const (
	pausedAfter = 0.5
	idleAfter   = 20
)

// loader fetches for one feed, from one seek to the next. All its methods need the engine's lock.
type loader struct {
	view *View
	feed *feed
	// track is the largest rung, which gives the chunks' times.
	track *title.Track
	fetch *fetch.View
	// outlined is set until it has taken in the whole manifest, and completing while it fetches that.
	outlined, completing bool

	// The player needs chunk next at the time due, and has gone if it doesn't ask by idle.
	first, next int32
	due, idle   float64
	// moved is when the player last had a chunk. Since then it may have paused and resumed, or skipped.
	moved                    float64
	paused, resumed, skipped bool

	pinned  map[fetch.Part]*holding
	pieces  map[fetch.Part]piece
	suspect map[fetch.Part]bool // failed their hash once, so they must now come whole from one source
	gets    map[fetch.GetID]*get
	lastGet float64 // when one last ended, or the loader began
	timer   *time.Timer
	stopped bool

	// Who made the offer in hand, and under which placement. That is zero if its placed copies were left out.
	offeredBy    *radio
	offeredUnder placement.Number
	// asked is the last question about the road ahead. An answer to another would not fit.
	asked *guide.Ask
}

// seek replaces the feed's loader with one that was asked to start at the given chunk and time.
func (f *feed) seek(index int32, asked float64) {
	v, eng := f.view, f.view.engine
	if f.loader != nil {
		f.loader.stop()
	}
	clear(f.handed)
	eng.makeWayFor(v, f.rungs[0].Track)
	s := &loader{
		view: v, feed: f, track: f.rungs[0].Track,
		first: index, next: index, due: asked + eng.cfg.Physics.StartupS, idle: eng.now() + idleAfter, lastGet: eng.now(),
		pinned: map[fetch.Part]*holding{}, pieces: map[fetch.Part]piece{}, suspect: map[fetch.Part]bool{}, gets: map[fetch.GetID]*get{},
	}
	s.outlined = !v.edition.IsWhole()
	config := eng.fetchConfig(int64(float64(eng.held.capacity) * f.share()))
	config.Seat, config.Playback = fetch.Seat(v.chosen.Seat), fetch.Playback(v.id)
	config.IsAside = !f.rungs[0].IsPicture
	var shapes []*chunk.Track
	for i, r := range f.rungs {
		shapes = append(shapes, r.Shape())
		if !r.IsPicture && len(f.rungs) > 1 {
			config.Beside[i] = v.edition.Mixed().Beside(r.Playlist)
		}
	}
	s.fetch = fetch.NewView(config, eng.trip, asked, shapes, index)
	s.timer = time.AfterFunc(math.MaxInt64, func() {
		eng.mu.Lock()
		defer eng.mu.Unlock()
		s.step()
	})
	f.loader = s
	eng.loaders = append(eng.loaders, s)
	s.adoptHeld()
	s.renewNeed()
	s.step()
}

// share gives the feed's part of its view's room. The parts go by size, so that all fit whichever
// tracks the player picks.
func (f *feed) share() float64 {
	var own int64
	for _, r := range f.rungs {
		own += r.Bytes()
	}
	return float64(own) / float64(f.view.edition.Bytes())
}

// restart replaces the loader with one on the same clock, which has the present capacity.
// A loader begins only at a chunk, so one whose player has had the last is not replaced.
func (s *loader) restart() {
	switch {
	case s.stopped:
	case int(s.next) == len(s.track.Chunks):
		s.stop()
	default:
		s.feed.seek(s.next, s.due-s.view.engine.cfg.Physics.StartupS)
	}
}

// adoptHeld takes over the chunks that the tablet has already, each in its best rung, as far as the room goes.
func (s *loader) adoptHeld() {
	for i := s.next; int(i) < len(s.track.Chunks); i++ {
		s.view.engine.stock.supply(s, i)
	}
	room := s.fetch.Room
	for i := s.next; int(i) < len(s.track.Chunks); i++ {
		part, held := s.feed.bestHeld(i)
		if held == nil || s.pinned[part] != nil {
			continue
		}
		room -= int64(held.Size)
		if room < int64(held.Size) { // the fallback needs room for one
			return
		}
		s.pin(part, held)
		s.fetch.Holds(part)
		s.noteKept(part, held)
	}
}

// noteKept tells the Observer, once for each view, of a chunk that the tablet had already.
func (s *loader) noteKept(part fetch.Part, held *holding) {
	if held.cameAs == (chunk.ID{Track: s.feed.rungs[part.Rung].ID, Index: part.Index}) && !s.view.credited[held.cameAs] {
		s.view.credited[held.cameAs] = true
		kept := s.transfer(part, held.keptAs)
		kept.Bytes, kept.First = int64(held.Size), time.Now()
		kept.Last = kept.First
		s.view.engine.cfg.Observer.transfers(kept)
	}
}

// renewNeed keeps the tablet looking for the next access point, if that could bring the loader anything.
func (s *loader) renewNeed() {
	const lasts = 2 * time.Second // keepAccounts comes back sooner.
	if s.lacksAny() {
		s.view.engine.links.Need.Renew(lasts)
	}
}

// lacksAny reports false once all the rest of the track is held in its best rung.
func (s *loader) lacksAny() bool {
	for i := s.next; int(i) < len(s.track.Chunks); i++ {
		if s.pinned[fetch.Part{Index: i}] == nil {
			return true
		}
	}
	return false
}

// bestHeld gives a chunk in the best rung that the tablet holds, or nil.
func (f *feed) bestHeld(index int32) (fetch.Part, *holding) {
	for r := range f.rungs {
		part := fetch.Part{Index: index, Rung: r}
		held := f.holding(part)
		if held != nil {
			return part, held
		}
	}
	return fetch.Part{}, nil
}

func (s *loader) transfer(part fetch.Part, source Source) Transfer {
	r := s.feed.rungs[part.Rung]
	return Transfer{Source: source, AP: Unknown, Label: s.view.chosen.Label, Title: r.Title, Track: r.Playlist, Chunk: part.Index, Rung: r.Number}
}

// looks asks what an access point has of each rung.
func (s *loader) looks() (looks []bidding.Look) {
	for _, r := range s.feed.rungs {
		looks = append(looks, bidding.Look{Track: r.ID})
	}
	return looks
}

func (s *loader) pin(part fetch.Part, held *holding) {
	if s.pinned[part] == nil {
		s.pinned[part] = held
		s.view.engine.held.pin(held)
	}
}

func (s *loader) drop(part fetch.Part) {
	held := s.pinned[part]
	if held != nil {
		delete(s.pinned, part)
		s.view.engine.held.unpin(held)
	}
	s.settle(part)
}

// step asks package fetch what to do, and does it. That may give other loaders their turns.
func (s *loader) step() {
	s.obey()
	s.view.engine.giveTurns()
}

// giveTurns steps the loaders that package fetch calls.
func (eng *engine) giveTurns() {
	for called := eng.trip.Called(eng.now()); called != nil; called = eng.trip.Called(eng.now()) {
		eng.loaders[slices.IndexFunc(eng.loaders, func(s *loader) bool { return s.fetch == called })].obey()
	}
}

// shareChunk offers a chunk that has just come for the loader to the other views of its track.
func (s *loader) shareChunk(part fetch.Part, held *holding) {
	track := s.feed.rungs[part.Rung].ID
	for _, other := range s.view.engine.loaders {
		theirs := fetch.Part{Index: part.Index, Rung: slices.IndexFunc(other.feed.rungs, func(r edition.Rung) bool { return r.ID == track })}
		if other.view != s.view && theirs.Rung >= 0 && other.feed.holding(theirs) == held && other.fetch.Share(theirs) {
			other.pin(theirs, held)
			other.noteKept(theirs, held)
			other.view.changed.raise()
		}
	}
}

func (s *loader) obey() {
	eng := s.view.engine
	now, abandoned := eng.now(), len(s.feed.waiting) == 0
	if s.stopped || abandoned && (now >= s.idle || s.fetch.IsSated(now)) {
		s.stop()
		return
	}
	if s.awaitsProbe() {
		s.timer.Reset(seconds(probeWithin))
		return
	}
	s.complete()
	s.notePause()
	s.reportCellular()
	s.considerSequel()
	orders := s.fetch.Step(now)
	for _, part := range orders.Drops {
		s.drop(part)
	}
	for _, order := range orders.Gets {
		s.start(order)
	}
	for _, id := range orders.Cancels {
		if g := s.gets[id]; g != nil {
			g.cancel()
		}
	}
	if len(orders.Looks) > 0 {
		s.look(slices.Clone(orders.Looks))
	}
	for _, staging := range orders.Stagings {
		staging.Wants = slices.Clone(staging.Wants)
		s.stage(staging)
	}
	if orders.Guide != nil {
		s.askGuide(orders.Guide)
	}
	wake := min(orders.Wake, max(s.idle, now+1))
	s.timer.Reset(seconds(wake - now))
}

func (s *loader) advance(to int32) {
	for ; s.next < to; s.next++ {
		s.due += s.track.Chunks[s.next].Duration().Seconds()
	}
	s.idle = max(s.due, s.view.engine.now()) + idleAfter
	s.fetch.Playing(s.next, s.due)
	s.step()
}

func (s *loader) stop() {
	if s.stopped {
		return
	}
	eng := s.view.engine
	s.stopped, s.feed.loader = true, nil
	eng.loaders = slices.DeleteFunc(eng.loaders, func(other *loader) bool { return other == s })
	s.timer.Stop()
	s.reportCellular()
	s.fetch.Close(eng.now())
	eng.turnsDue.Reset(0)
	for _, g := range s.gets {
		g.cancel()
	}
	for i := range int32(len(s.track.Chunks)) { // in order, so that the earliest are evicted first
		for r := range s.feed.rungs {
			s.drop(fetch.Part{Index: i, Rung: r})
		}
	}
	if s.next > s.first {
		eng.visitor.report(apapi.View{Track: s.feed.rungs[0].Largest.ID, First: s.first, Chunks: s.next - s.first, Stock: eng.stock.depth()})
	}
	s.view.changed.raise()
}
