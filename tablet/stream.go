package tablet

import (
	"math"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/apapi"
	"velmora.example/roadside.git/internal/chunk"
	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/guide"
	"velmora.example/roadside.git/internal/placement"
	"velmora.example/roadside.git/internal/title"
)

// Seconds by which a player may be late in asking for a chunk: before it counts as paused, and
// before fetching stops, since HLS has no way to say that a player has gone or changed rendition.
const (
	pausedAfter = 0.5
	idleAfter   = 20
)

// stream fetches one track for one view, from one seek to the next. All its methods need the
// tablet's lock.
type stream struct {
	view     *View
	track    *title.Track
	player   *playedTrack
	position int // of the track in the manifest
	fetch    *fetch.View
	// sharers is the number of views that the tablet's capacity was divided among.
	sharers int

	// The player needs chunk next at the time due, and has gone if it doesn't ask by idle.
	first, next int32
	due, idle   float64

	pinned  map[int32]*holding
	pieces  map[int32]piece
	suspect chunk.Set // failed their hash once, so they must now come whole from one source
	gets    map[fetch.GetID]*get
	lastGet float64 // when one last ended, or the stream began
	timer   *time.Timer
	stopped bool

	// Who made the offer in hand, and under which placement.
	offeredBy    *radio
	offeredUnder placement.Number
	// asked is the last question about the road ahead. An answer to another would not fit.
	asked *guide.Ask
}

// seek replaces a track's stream with one that was asked to start at the given chunk and time.
func (v *View) seek(track int, index int32, asked float64) {
	t, played := v.tablet, &v.tracks[track]
	if played.stream != nil {
		played.stream.stop()
	}
	t.makeWayFor(v, &v.manifest.Tracks[track])
	s := &stream{
		view: v, track: &v.manifest.Tracks[track], player: played, position: track, sharers: t.sharers(v),
		first: index, next: index, due: asked + t.cfg.Physics.StartupS, idle: t.now() + idleAfter, lastGet: t.now(),
		pinned: map[int32]*holding{}, pieces: map[int32]piece{}, gets: map[fetch.GetID]*get{},
	}
	// Each track has its part of the view's room, so all fit whichever the player picks.
	room := int64(float64(t.held.capacity) / float64(s.sharers) * float64(s.track.Bytes()) / float64(v.manifest.Bytes()))
	s.fetch = fetch.NewView(t.fetchConfig(room), t.trip, asked, []*chunk.Track{s.track.Shape()}, index)
	s.suspect = chunk.NewSet(int32(len(s.track.Chunks)))
	s.timer = time.AfterFunc(math.MaxInt64, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		s.step()
	})
	played.stream, t.streams = s, append(t.streams, s)
	for _, other := range slices.Clone(t.streams) {
		if other.sharers < s.sharers {
			other.restart()
		}
	}
	s.adoptHeld(room)
	s.step()
}

// sharers counts the views being played, with v.
func (t *Tablet) sharers(v *View) int {
	views := map[*View]bool{v: true}
	for _, s := range t.streams {
		views[s.view] = true
	}
	return len(views)
}

// restart replaces the stream with one on the same clock, which has its present share of the capacity.
func (s *stream) restart() {
	if !s.stopped {
		s.view.seek(s.position, s.next, s.due-s.view.tablet.cfg.Physics.StartupS)
	}
}

// adoptHeld takes over the chunks that the tablet has already, as far as the room goes.
func (s *stream) adoptHeld(room int64) {
	t, now := s.view.tablet, time.Now()
	for i := s.first; int(i) < len(s.track.Chunks); i++ {
		held := t.held.chunks[s.track.Chunks[i].Hash]
		if held == nil {
			continue
		}
		if room -= int64(held.Size); room < int64(held.Size) { // the fallback needs room for one
			return
		}
		s.pin(i, held)
		s.fetch.Holds(fetch.Part{Index: i})
		if held.cameAs == (chunk.ID{Track: s.track.ID, Index: i}) && held.view != s.view.id {
			held.view = s.view.id
			kept := s.transfer(i, held.keptAs, Unknown)
			kept.Bytes, kept.First, kept.Last = int64(held.Size), now, now
			t.cfg.Observer.transfers(kept)
		}
	}
}

func (s *stream) transfer(index int32, source Source, ap int32) Transfer {
	return Transfer{Source: source, AP: ap, Label: s.view.label, Title: s.track.Title, Track: s.track.Playlist, Chunk: index}
}

func (s *stream) pin(index int32, held *holding) {
	if s.pinned[index] == nil {
		s.pinned[index] = held
		s.view.tablet.held.pin(held)
	}
}

func (s *stream) drop(index int32) {
	if held := s.pinned[index]; held != nil {
		delete(s.pinned, index)
		s.view.tablet.held.unpin(held)
	}
	s.settle(index)
}

// step asks package fetch what to do, and does it.
func (s *stream) step() {
	t := s.view.tablet
	now, abandoned := t.now(), len(s.player.waiting) == 0
	if s.stopped || abandoned && now >= s.idle {
		s.stop()
		return
	}
	s.notePause()
	s.reportCellular()
	orders := s.fetch.Step(now)
	for _, part := range orders.Drops {
		s.drop(part.Index)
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
		t.hello(s, slices.Clone(orders.Looks))
	}
	for _, staging := range orders.Stagings {
		staging.Wants = slices.Clone(staging.Wants)
		s.stage(staging)
	}
	if orders.Guide != nil {
		s.askGuide(orders.Guide)
	}
	wake := min(orders.Wake, max(s.idle, now+1))
	s.timer.Reset(time.Duration((wake - now) * float64(time.Second)))
}

// notePause holds the clock back while the player doesn't ask for a chunk that is due. Otherwise a
// paused title would go on downloading over cellular.
func (s *stream) notePause() {
	if now := s.view.tablet.now(); now > s.due+pausedAfter && s.player.waiting[s.next] == 0 {
		s.due = now
		s.fetch.Playing(s.next, s.due)
	}
}

// hurry makes the next chunk due within the player's patience.
func (s *stream) hurry(patience time.Duration) {
	if limit := s.view.tablet.now() + patience.Seconds(); s.due > limit {
		s.due = limit
		s.advance(s.next)
	}
}

// played moves on from the next chunk, which the player has been given.
func (s *stream) played(waited, eager bool) {
	now := s.view.tablet.now()
	if waited && now > s.due || eager && s.next == s.first {
		s.due = now
	}
	s.player.trouble = nil
	s.advance(s.next + 1)
}

func (s *stream) advance(to int32) {
	for ; s.next < to; s.next++ {
		s.due += s.track.Chunks[s.next].Duration().Seconds()
	}
	s.idle = max(s.due, s.view.tablet.now()) + idleAfter
	s.fetch.Playing(s.next, s.due)
	s.step()
}

func (s *stream) stop() {
	if s.stopped {
		return
	}
	t := s.view.tablet
	s.stopped, s.player.stream = true, nil
	t.streams = slices.DeleteFunc(t.streams, func(other *stream) bool { return other == s })
	s.timer.Stop()
	for _, g := range s.gets {
		g.cancel()
	}
	for i := range int32(len(s.track.Chunks)) { // in order, so that the earliest are evicted first
		s.drop(i)
	}
	if s.next > s.first {
		t.report(apapi.View{Track: s.track.ID, First: s.first, Chunks: s.next - s.first})
	}
	s.view.changed.raise()
}
