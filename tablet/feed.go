package tablet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/hls"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/tablet/internal/edition"
	"velmora.example/roadside.git/tablet/internal/link"
	"velmora.example/roadside.git/tablet/internal/playback"
	"velmora.example/roadside.git/tablet/internal/shelf"
	"velmora.example/roadside.git/tablet/internal/spool"
)

// nearby is how many chunks from the playhead a request may be without counting as a seek.
const nearby = 2

// A feed gives a view's player the chunks of one track, or of a ladder among whose rungs the tablet
// chooses. It outlives its loaders. Its methods need the engine's lock, unlike those of a servedFeed.
type feed struct {
	view *View
	// tracks are the rungs' positions in the manifest, largest first.
	tracks []int
	rungs  []edition.Rung
	// playlist gives that of the largest rung, or nil.
	playlist func() *hls.Playlist
	// starts says when in the film each chunk begins, and then when the last ends.
	starts []time.Duration

	loader  *loader       // nil while the feed is not being played
	waiting map[int32]int // calls under way, by chunk
	// outwaited counts the answers to a player that skips, by chunk, also between their calls.
	outwaited map[int32]int
	// outwaitedAt is when such a player last got a chunk, and inTurn is the one after the last that it asked for.
	outwaitedAt time.Time
	inTurn      int32
	// handed has the rung of each chunk that the player has had, so that a second read gives the same.
	handed map[int32]int
	// isSound marks the sound that goes with a picture. For each chunk of it that was asked for and is yet to be given,
	// leadEnds has the time before which the wait is no stall. afterAsked follows the last of those.
	isSound    bool
	leadEnds   map[int32]float64
	afterAsked int32
	// following is the chunk after the last that the player has had.
	following int32
	// asked is when an HLS player last asked for one.
	asked float64
	// mayProbe is set for a player that may probe before it starts.
	mayProbe bool
	// probedFrom is where the player would have gone on, if it had not begun to probe. Otherwise it is 0.
	probedFrom int32
	// probed are the chunks that it has probed. It keeps them, and won't ask for them again.
	probed []int32
	// timedOut has the chunks that an HLS player has waited for until it gave up, and not had since.
	timedOut map[int32]bool
	// skipRoom is the seconds by which the clock is still to be put forward, for a passenger who seeks.
	skipRoom float64
	// linkFree is when the chunks that were sent at the pace of cellular have had their time.
	linkFree time.Time
	// trouble is the last failure, for an error's text. A hopeless one is passed on at once.
	trouble  error
	hopeless bool
}

// feed gives the view's feed of the given tracks. The caller holds the lock.
func (v *View) feed(tracks ...int) *feed {
	at := slices.IndexFunc(v.feeds, func(f *feed) bool { return slices.Equal(f.tracks, tracks) })
	if at >= 0 {
		return v.feeds[at]
	}
	f := &feed{view: v, tracks: tracks, waiting: map[int32]int{}, handed: map[int32]int{}, timedOut: map[int32]bool{}}
	for _, track := range tracks {
		f.rungs = append(f.rungs, v.edition.RungFor(track, v.chosen.Player.Screen))
	}
	f.playlist = sync.OnceValue(func() *hls.Playlist { return v.edition.Playlist(f.rungs[0].Playlist) })
	f.outwaited, f.leadEnds = map[int32]int{}, map[int32]float64{}
	f.isSound = v.edition.Sounds[f.rungs[0].Playlist] && !f.rungs[0].IsPicture
	f.starts = []time.Duration{0}
	for i, c := range f.rungs[0].Chunks {
		f.starts = append(f.starts, f.starts[i]+c.Duration())
	}
	v.feeds = append(v.feeds, f)
	return f
}

func (f *feed) Chunk(p fetch.Part) title.Chunk {
	return f.view.edition.Chunk(f.tracks[p.Rung], p.Index)
}

// holding gives nil for a chunk that the tablet doesn't hold.
func (f *feed) holding(p fetch.Part) *holding {
	eng, c := f.view.engine, f.Chunk(p)
	return cmp.Or(eng.held.chunks[c.Hash], eng.stock.find(chunk.ID{Track: f.rungs[p.Rung].ID, Index: p.Index}, c))
}

func (f *feed) CheckIndex(index int32) error {
	n := len(f.rungs[0].Chunks)
	if index < 0 || int(index) >= n {
		return fmt.Errorf("%q has %d chunks, and none is number %d", f.view.edition.Name, n, index)
	}
	return nil
}

// play waits for a verified chunk, and counts it. One that can't be counted is not given.
func (f servedFeed) play(ctx context.Context, index int32, p playback.Pace) ([]byte, fetch.Part, error) {
	return playback.Play(ctx, f, index, p, f.view.watch.Standpoint(false))
}

func (f servedFeed) Take(ctx context.Context, index int32, p playback.Pace) ([]byte, fetch.Part, error) {
	err := f.CheckIndex(index)
	if err != nil {
		return nil, fetch.Part{}, err
	}
	eng := f.view.engine
	eng.withheld.Appeal()
	eng.withheld.KeepCurrent(false)
	eng.mu.Lock()
	defer eng.mu.Unlock()
	r := &request{Pace: p, index: index, asked: eng.now()}
	f.join(r)
	defer f.leave(ctx, r)

	for !f.view.closed && eng.life.Err() == nil {
		err = f.barred(r)
		if err != nil {
			return nil, fetch.Part{}, err
		}
		if r.Only != nil && f.holding(*r.Only) == nil { // The loader would fetch a rung of its own choice.
			return nil, *r.Only, playback.ErrOtherRung
		}
		part, retry, ok := fetch.Part{Index: index}, math.Inf(1), false
		if !r.Skips || f.outwaited[index-1] == 0 || f.waiting[index-1] > 0 {
			f.approach(r)
			part, retry, ok = f.choose(r)
		}
		if ok && r.lacksMemory(f.Chunk(part)) {
			err = f.awaitMemory(ctx, r, part)
			if err != nil {
				return nil, part, err
			}
			continue
		}
		if ok {
			b := f.read(part)
			if b != nil {
				f.hand(r, part, b)
				return b, part, nil
			}
			if f.holding(part) == nil {
				continue
			}
			retry = eng.now() + readAgainAfter
		}
		noWayIn := f.isStranded(r) || f.isTurnedAway(r)
		if f.hopeless || noWayIn && !r.Skips {
			f.hopeless = false
			return nil, part, f.failure(r, nil)
		}
		err = f.awaitChunk(ctx, r, retry)
		if err != nil && eng.life.Err() == nil {
			return nil, part, f.failure(r, err)
		}
	}
	return f.lastWord(r)
}

// awaitChunk gives up the lock, and the request's memory, until it is time to look again.
func (f *feed) awaitChunk(ctx context.Context, r *request, retry float64) error {
	eng := f.view.engine
	eng.withheld.KeepCurrent(!eng.links.HasCellular() && f.isMissed(r))
	if eng.links.IsCapped() || eng.links.Origin == nil && r.IsHLSPlayer() { // Nothing wakes it when its chunk becomes overdue.
		retry = min(retry, eng.now()+0.5)
	}
	if r.Memory != nil {
		r.Memory.LeaveRoom()
	}
	r.waited = true
	return f.await(ctx, retry)
}

// lacksMemory takes room for a chunk, unless that needs a wait.
func (r *request) lacksMemory(c title.Chunk) bool {
	return r.Memory != nil && !r.Memory.TryRoom(int64(c.Size))
}

// awaitMemory gives up the lock meanwhile, so the chunk must then be chosen again. It also ends when the tablet stops.
func (f *feed) awaitMemory(ctx context.Context, r *request, part fetch.Part) error {
	eng, size := f.view.engine, int64(f.Chunk(part).Size)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(eng.life, cancel)()
	r.waited = true
	eng.mu.Unlock()
	defer eng.mu.Lock()
	err := r.Memory.AwaitRoom(ctx, size)
	if err != nil && eng.life.Err() == nil {
		return fmt.Errorf("other players have all the memory for chunks: %w: %w", spool.ErrUnavailable, err)
	}
	return nil
}

// lastWord gives an HLS player a chunk that was only being held back when the tablet stopped. mpv would skip it.
func (f *feed) lastWord(r *request) ([]byte, fetch.Part, error) {
	part, held := f.bestHeld(r.index)
	if r.Only != nil {
		part, held = *r.Only, f.holding(*r.Only)
	}
	if held == nil || f.view.closed || !r.IsHLSPlayer() || f.barred(r) != nil {
		return nil, part, ErrClosed
	}
	b := f.read(part)
	if b == nil {
		return nil, part, ErrClosed
	}
	f.hand(r, part, b)
	return b, part, nil
}

// isStranded reports an overdue chunk, on a tablet that may not use cellular and has no access point.
func (f *feed) isStranded(r *request) bool {
	return f.view.engine.links.Stranded() != nil && f.isOverdue(r)
}

// isOverdue reports a missing chunk that is due, and has been waited for.
func (f *feed) isOverdue(r *request) bool {
	_, held := f.bestHeld(r.index)
	return held == nil && f.loader != nil && f.view.engine.now() >= max(f.loader.due, r.asked+link.CapPatience)
}

func (f *feed) failure(r *request, cause error) error {
	return fmt.Errorf("chunk %d of %q did not arrive: %w", r.index, f.view.edition.Name, errors.Join(cause, f.obstacle()))
}

// await gives up the lock until something changes, or until the given time.
func (f *feed) await(ctx context.Context, until float64) error {
	eng := f.view.engine
	if !math.IsInf(until, 1) {
		alarm := time.AfterFunc(seconds(until-eng.now()), func() {
			eng.mu.Lock()
			defer eng.mu.Unlock()
			f.view.changed.raise()
		})
		defer alarm.Stop()
	}
	return eng.await(ctx, &f.view.changed)
}

// seconds rounds up, so that a timer never fires before its time.
func seconds(s float64) time.Duration { return time.Duration(math.Ceil(s * float64(time.Second))) }

// choose gives the rung in which the player gets a chunk now. If there is none, it gives the time at
// which to ask again, even if nothing has arrived by then.
func (f *feed) choose(r *request) (part fetch.Part, retry float64, ok bool) {
	s, now, never := f.loader, f.view.engine.now(), math.Inf(1)
	part = fetch.Part{Index: r.index, Rung: f.handed[r.index]}
	if r.Only != nil {
		part = *r.Only
	}
	comingUp := s != nil && r.Hold > 0 && r.index >= s.next && r.index <= s.next+nearby
	if f.canRepeat(r.index) && !comingUp {
		return part, never, true
	}
	if s == nil || s.next != r.index {
		return part, never, false
	}
	_, held := f.bestHeld(r.index)
	if held == nil && r.IsHLSPlayer() {
		s.hurry(r)
	}
	s.makeSkipRoom(r)
	at := s.handAt(r)
	if now < at {
		return part, at, false
	}
	if len(f.rungs) == 1 || r.Only != nil {
		return part, never, held != nil
	}
	part.Rung, ok = s.fetch.Hand(now, r.index)
	if now < s.due { // A first chunk waits no longer for a better rung.
		return part, s.due, ok
	}
	return part, never, ok
}

// hand notes that the player has been given a chunk.
func (f *feed) hand(r *request, part fetch.Part, b []byte) {
	eng := f.view.engine
	f.notePlayed(r)
	f.handed[part.Index] = part.Rung
	delete(f.timedOut, part.Index)
	f.closeGap(part.Index)
	if f.loader != nil && f.loader.next == part.Index {
		f.following = part.Index + 1
		f.loader.played(r)
	}
	eng.note(history.Event{Kind: history.Played, View: f.view.id, Track: f.rungs[part.Rung].ID, Index: part.Index, Hash: eng.seen(b)})
	if eng.cfg.Observer.Handed != nil {
		eng.cfg.Observer.Handed(f.handover(part))
	}
}

func (f *feed) handover(part fetch.Part) Handover {
	r := f.rungs[part.Rung]
	return Handover{Label: f.view.chosen.Label, Title: r.Title, Track: r.Playlist, Chunk: part.Index, Rung: r.Number, At: time.Now()}
}

// join counts a request as waiting, until leave.
func (f *feed) join(r *request) {
	s := f.loader
	playsOn := s != nil && s.awaitsProbe() && r.index == s.next
	if s != nil {
		s.notePause()
	}
	f.noteAsk(r)
	f.waiting[r.index]++
	if playsOn {
		s.step()
	}
	f.hopeless = false
	if r.IsHLSPlayer() {
		f.view.engine.attendTo(f)
	}
}

func (f *feed) leave(ctx context.Context, r *request) {
	f.noteWait()
	f.waiting[r.index]--
	if f.waiting[r.index] == 0 {
		delete(f.waiting, r.index)
	}
	if r.IsHLSPlayer() && errors.Is(ctx.Err(), context.Canceled) {
		f.hungUp(r)
	}
	f.view.changed.raise()
}

// rest stops the feed's loader unless its player waits for a chunk. It starts again when the player asks.
func (f *feed) rest() {
	if f.loader != nil && len(f.waiting) == 0 {
		f.loader.stop()
	}
}

func (f *feed) obstacle() error {
	eng := f.view.engine
	if eng.links.Refusal() != nil {
		return errors.Join(eng.links.Refusal(), f.trouble)
	}
	switch {
	case spool.IsHung(f.trouble):
		return f.trouble
	case eng.links.IsCapped():
		return cmp.Or(eng.links.Stranded(), errors.Join(eng.meters.Allowance.Refusal(), errors.New("the access point in range has not sent it")))
	case eng.radio == nil && eng.links.Origin == nil:
		return errors.New("no access point is in range, and there is no cellular")
	case f.trouble != nil:
		return f.trouble
	case eng.links.Origin == nil:
		return errors.New("the access point in range has not sent it, and there is no cellular")
	}
	return errors.New("neither an access point nor the origin has sent it")
}

// approach brings the playhead to a chunk that is asked for, unless another call still waits at
// the playhead or before it, or the chunk is only being read again.
func (f *feed) approach(r *request) {
	s, eng, index := f.loader, f.view.engine, r.index
	paced := f.paces(r)
	switch {
	case s == nil && paced && index > 0 && (index == f.following || f.following == 0 && f.view.reopened):
		f.seek(index, eng.now()+resumeLead-eng.cfg.Physics.StartupS)
		f.loader.resume()
		return
	case s == nil:
	case index == s.next && s.skipped && paced: // It has skipped into the chunk that it was waiting for.
	case index == s.next && s.paused && paced:
		s.resume()
		return
	case r.Skips && index == s.next-1 && !f.canRepeat(index): // Its player needs it before the one that has overtaken it.
	case f.waiting[s.next] > 0 || f.waiting[index-1] > 0 && index-1 > s.next:
		return
	case index > s.next && index <= s.next+nearby && !paced, index == s.next+1 && slices.Contains(f.probed, s.next):
		s.advance(index)
		return
	case index < s.next && index >= s.next-nearby && f.canRepeat(index):
		return
	}
	if s != nil && paced && s.hasJustBegun() {
		f.probe(index)
		return
	}
	f.probedFrom = 0
	if s != nil && paced && s.next > s.first+1 {
		f.skipRoom = usualSkip
	}
	asked := eng.now()
	if !f.view.playhead.started && !f.view.reopened { // The passenger has waited for the title to open too.
		asked -= f.view.opening.Lookup
	}
	f.seek(index, asked)
}

// canRepeat reports a chunk that can be given without a loader at it.
func (f *feed) canRepeat(index int32) bool {
	rung, settled := f.handed[index]
	return (settled || len(f.rungs) == 1) && f.holding(fetch.Part{Index: index, Rung: rung}) != nil
}

// read gives a chunk's bytes, or nil if they are not held. It gives up the lock meanwhile.
func (f *feed) read(part fetch.Part) []byte {
	eng, held := f.view.engine, f.holding(part)
	if held == nil {
		eng.stopLoaders()
		return nil
	}
	if held.stocked {
		return eng.stock.read(held)
	}
	eng.held.pin(held)
	eng.held.reads++
	eng.mu.Unlock()
	b, err := eng.held.shelf.Get(f.Chunk(part))
	eng.mu.Lock()
	eng.held.unpin(held)
	eng.held.reads--
	eng.held.readEnded.raise()
	if eng.mustOutwait(held, err) {
		f.trouble = fmt.Errorf("%w: %w", spool.ErrUnavailable, err)
		return nil
	}
	if err != nil {
		slog.Warn("a held chunk is damaged or can't be read, and will be fetched again", "title", f.view.edition.Name, "error", err)
		f.trouble = err
		eng.held.remove(held)
		eng.stopLoaders() // any of them may count on it; they start again from what is left
		return nil
	}
	if spool.IsHung(f.trouble) {
		f.trouble = nil
	}
	return b
}

// readAgainAfter is the seconds between tries of a chunk whose file hangs.
const readAgainAfter = 0.25

// mustOutwait reports a read that hangs, of a chunk that can't be fetched again from where the tablet is. Cellular
// may be down, so with only that the read gets as long again.
func (eng *engine) mustOutwait(held *holding, err error) bool {
	if !spool.IsHung(err) {
		held.hungSince = time.Time{}
		return false
	}
	if held.hungSince.IsZero() {
		held.hungSince = time.Now()
	}
	return eng.radio == nil && (!eng.links.HasCellular() || time.Since(held.hungSince) < shelf.ChunkReadWait)
}

// seen hashes bytes for the history, so that the checker doesn't have to take the tablet's word.
func (eng *engine) seen(b []byte) history.Hash {
	if eng.cfg.History == nil {
		return 0
	}
	return history.Short(title.Sum(b))
}
