package tablet

import (
	"math"
	"time"

	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/tablet/internal/playback"
)

// An HLS player asks for each chunk as soon as it has the one before, until its buffer is full. It
// says nothing of its playhead, and gives a request up after 8 or 10 s. These times are in seconds.
const (
	// longestHold is how long a whole chunk may be kept from a player, so that it asks for none long before it is due.
	// It is above a chunk's usual time, or a player that has got ahead would stay there.
	longestHold = 6.0
	// A chunk that is missing is due this soon after it is asked for, however full the player's buffer
	// is. ExoPlayer waits for 8 s. A variant that the player has chosen must show the link sooner, and sound and
	// subtitles cost little.
	pacedPatience   = 7.5
	variantPatience = 5.0
	sidePatience    = 1.0
	// leastLead is the least that a player has left when it gets the next chunk. It covers a restart.
	leastLead = 2.0
	// A player gets further ahead only by what it could beyond strictWithin, which takes a minute of chunks
	// in hand. A skip inside its buffer can't be seen, and makes it stall when that lead is taken back.
	strictWithin = 30.0
	// usualSkip is the step of most players' forward button.
	usualSkip = 10.0
	// deepestBuffer is a little more than any HLS player keeps of a large picture.
	deepestBuffer = 90.0
	// resumeLead is less than a player has in its buffer when it asks for more after a pause.
	resumeLead = 7.0
	// A seek within probeWithin of another's first chunk is too quick for a passenger who watches. Its chunk
	// is due in probeLead, which means the smallest rung unless a better one is at hand.
	probeWithin = 0.3
	probeLead   = 0.5
)

// PaceFor gives an HLS player's pace. One that has variants to choose from would take a chunk that is
// held back for a slow link.
func (f *feed) PaceFor(playerChooses bool) playback.Pace {
	switch {
	case !f.rungs[0].IsPicture:
		return playback.Pace{Patience: sidePatience}
	case !playerChooses:
		return playback.Pace{Hold: longestHold, Patience: pacedPatience}
	case len(f.rungs) == 1:
		return playback.Pace{Patience: variantPatience}
	}
	return playback.Pace{Patience: pacedPatience}
}

// paces reports an HLS player that is kept only just ahead, so that it has no buffer to skip within.
func (f *feed) paces(r *request) bool { return r.Hold > 0 || r.IsHLSPlayer() && len(f.rungs) > 1 }

// request is one wait for a chunk.
type request struct {
	playback.Pace
	index int32
	asked float64
	// waited is set once it has had to wait.
	waited bool
}

// waitingSince gives when the wait began. A player that asks for two chunks at once isn't waiting for
// the second until it has the first.
func (s *loader) waitingSince(r *request) float64 { return max(r.asked, s.moved) }

// handAt gives the time from which the next chunk goes to the player, if it is whole in some rung.
func (s *loader) handAt(r *request) float64 {
	switch {
	case r.index == s.first || s.resumed:
		return math.Inf(-1)
	case r.IsHLSPlayer():
		return min(s.due-s.lead(r), s.waitingSince(r)+r.Hold)
	}
	return s.fetch.HandBy(r.index)
}

// lead gives how long before it is due an HLS player gets the next chunk. That is when it asks for the
// one after, which must then be due within its patience, or that deadline would be brought forward.
func (s *loader) lead(r *request) float64 {
	playing := s.track.Chunks[r.index].Duration().Seconds()
	free := s.fetch.HandBy(r.index) - s.fetch.HandFrom(s.view.engine.now(), r.index, r.Hold)
	return max(min(r.Patience-playing, playing), leastLead) + max(free-strictWithin, 0)
}

// makeSkipRoom puts the clock forward, in place of holding back a chunk that can't get better. A passenger who
// has sought once will likely skip again, and a skip into the player's buffer or the chunk that it waits for can't be
// seen. This brings all deadlines forward, so other views do without.
func (s *loader) makeSkipRoom(r *request) {
	f := s.feed
	early := min(f.skipRoom, s.handAt(r)-s.view.engine.now())
	if early > 0 && f.holding(fetch.Part{Index: r.index}) != nil {
		f.skipRoom -= early
		s.due -= early
		s.advance(s.next)
	}
}

// hurry makes the next chunk, which is missing, due within an HLS player's patience. A view that is
// alone fetches it at once anyway, and needs to know its true cushion.
func (s *loader) hurry(r *request) {
	limit := s.waitingSince(r) + r.Patience
	if s.fetch.Alone(s.view.engine.now()) {
		limit = s.waitingSince(r) + deepestBuffer
	}
	if s.due > limit {
		s.due = limit
		s.advance(s.next)
	}
}

// notePause holds the clock back while the player doesn't ask for a chunk that is due. Otherwise a
// paused title would go on downloading over cellular.
func (s *loader) notePause() {
	now := s.view.engine.now()
	if now > s.due+pausedAfter && s.feed.waiting[s.next] == 0 {
		s.due, s.paused = now, true
		s.fetch.Playing(s.next, s.due)
	}
}

// resume sets the clock for an HLS player that carries on after a pause. It has filled its buffer
// meanwhile, so there is no need for a smaller picture.
func (s *loader) resume() {
	s.due = s.view.engine.now() + resumeLead
	s.paused, s.resumed = false, true
	s.advance(s.next)
}

// played moves on from the next chunk, which the player has been given.
func (s *loader) played(r *request) {
	now := s.view.engine.now()
	switch {
	case r.IsHLSPlayer() && s.next == s.first && !s.resumed:
		s.due = now // It starts at once, and after a seek from anywhere in the chunk.
		if s.first > 0 && s.feed.paces(r) {
			s.due -= s.track.Chunks[s.first].Duration().Seconds() / 2
		}
	case r.waited:
		s.due = max(s.due, now)
	}
	s.moved, s.feed.trouble = now, nil
	s.paused, s.resumed = false, false
	s.skipped = false
	s.advance(s.next + 1)
}

// hungUp takes in a request that an HLS player has given up. If that was sooner than any times out, the
// passenger has left or skipped.
func (f *feed) hungUp(r *request) {
	s, now := f.loader, f.view.engine.now()
	if now > r.asked+pacedPatience {
		f.timedOut[r.index] = true
	}
	switch {
	case f.isSuperseded():
		f.rest()
	case s != nil && s.next == r.index && s.next != s.first:
		s.skipped = now < s.waitingSince(r)+longestHold
	}
}

// HasTimedOut reports a chunk that an HLS player has given up waiting for.
func (f servedFeed) HasTimedOut(index int32) bool {
	f.view.engine.mu.Lock()
	defer f.view.engine.mu.Unlock()
	return f.timedOut[index]
}

// ExpectProbes notes a player that may probe, or change its variant, after the view's first chunk.
func (f servedFeed) ExpectProbes() {
	f.view.engine.mu.Lock()
	defer f.view.engine.mu.Unlock()
	f.mayProbe = f.mayProbe || !f.view.playhead.started
}

// awaitsProbe reports the moment around the hand-over of a first chunk in which the player may ask for quite another. To give a
// get up then would cost the cellular connection, and the probe a handshake.
func (s *loader) awaitsProbe() bool {
	f := s.feed
	if !f.mayProbe || s.view.engine.radio != nil || len(s.gets) > 0 {
		return false
	}
	_, first := f.bestHeld(s.first)
	goingOut := s.next == s.first && first != nil && f.waiting[s.next] > 0
	beingSent := s.next == s.first+1 && time.Since(f.linkFree) < seconds(probeWithin)
	return goingOut || (s.hasJustBegun() || beingSent) && f.waiting[s.next] == 0
}

func (s *loader) hasJustBegun() bool {
	return s.next == s.first+1 && s.view.engine.now() < s.moved+probeWithin
}

// probe follows a seek that is too quick for a passenger. Shaka may look for captions in the middle and at the
// end of an fMP4 title before it starts, and then goes on from its first chunk.
func (f *feed) probe(index int32) {
	eng := f.view.engine
	if f.probedFrom > 0 && index == f.probedFrom {
		f.probedFrom = 0
		first := f.rungs[0].Chunks[index-1].Duration().Seconds() // It begins to play that now.
		f.seek(index, eng.now()+first-eng.cfg.Physics.StartupS)
		f.loader.resumed = true
		return
	}
	if f.probedFrom == 0 {
		f.probedFrom, f.probed = f.loader.next, nil
	}
	f.probed = append(f.probed, index)
	f.seek(index, eng.now()+probeLead-eng.cfg.Physics.StartupS)
}
