package tablet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/stock"
	"velmora.example/roadside.git/tablet/internal/catalog"
	"velmora.example/roadside.git/tablet/internal/edition"
	"velmora.example/roadside.git/tablet/internal/playback"
)

// A reason is why a start is fetched before its passenger asks. They are in the order of their chances.
type reason int

const (
	isOpen reason = iota
	isSequel
	isMarked
)

// aheadSeconds is the film that is fetched for each reason. The first two span a usual gap between access points.
var aheadSeconds = [...]float64{isOpen: 32, isSequel: 32, isMarked: 16}

// Times are in seconds.
const (
	// aheadShare is the most of the views' room that all starts take.
	aheadShare = 0.25
	// A passenger's seat is taken to be empty prospectLasts after its last word, and a look-up holds for as long.
	prospectLasts = 600
	// A refusal is followed by a rest of firstAheadRest, and each further one by twice the last, up to longestAheadRest.
	// The stock's requests wait until that is stockWaitsFor, or they would take the idle time again and again.
	firstAheadRest, stockWaitsFor, longestAheadRest = 0.5, 8, 60
	// lookAgainEvery finds a view that can spare the link, and chunks that have made way for others.
	lookAgainEvery = 5
	// mostMarked bookmarks are shared among the seats. That is more than there is room for, and bounds the work of each look.
	mostMarked = 256
	// keptEditions stay decoded for the views that may follow. A bookmark's manifest is in the spool.
	keptEditions = 2
)

// A foresight fetches the starts that passengers may ask for next. It asks only the access point in range, and as a stock
// does, for time that nobody else wants. It begins no view and looks at no offer, so nothing counts as viewing or as demand.
// The engine's lock guards it. journal/fetching-ahead.md has the gain.
type foresight struct {
	engine    *engine
	prospects map[playback.Seat]prospect
	starts    map[startKey]*start
	editions  []*edition.Edition
	// lookUps bounds what a seat that keeps changing its mind costs the origin.
	lookUps *rate.Limiter
	// at is the contact that the rests are for, and radioRest that for all starts, after the radio was busy.
	at        *radio
	radioRest rest
	// isAsking is set while the stock should wait.
	isAsking      bool
	changed, lull signal
}

type prospect struct {
	// read takes the seat's locks, and so must be called without the engine's.
	read  func() playback.Prospect
	heard float64
}

// A startKey has all that a start's chunks depend on, but the version.
type startKey struct {
	reason
	playback.Place
	seat   playback.Seat
	player string
}

// A start is the first seconds of a title, or those after a bookmark.
type start struct {
	startKey
	chosen playback.Choice
	// rank gives each seat's latest bookmark its turn before any seat's second.
	rank int
	// chunks and verdict are nil until it has been looked up, and for a title that is closed.
	chunks   []edition.Opener
	verdict  catalog.Verdict
	isKnown  bool
	lookedUp float64
	rest     rest
}

type rest struct{ length, ends float64 }

func (r *rest) lengthen(now float64) {
	r.length = min(max(2*r.length, firstAheadRest), longestAheadRest)
	r.ends = now + r.length
}

func newForesight(eng *engine) foresight {
	const lookUpsASecond, atOnce = 0.5, 32
	return foresight{engine: eng, prospects: map[playback.Seat]prospect{}, lookUps: rate.NewLimiter(lookUpsASecond, atOnce)}
}

// Foresee implements playback.Engine.
func (eng servedEngine) Foresee(seat playback.Seat, read func() playback.Prospect) {
	eng.mu.Lock()
	defer eng.mu.Unlock()
	eng.ahead.prospects[seat] = prospect{read, eng.now()}
	eng.ahead.changed.raise()
}

// run returns when the tablet stops.
func (f *foresight) run() {
	eng := f.engine
	eng.mu.Lock()
	defer eng.mu.Unlock()
	for eng.life.Err() == nil {
		changed := f.changed.next()
		wanted := f.wanted()
		if f.advance(wanted) {
			continue
		}
		f.pause(changed, wanted)
	}
}

// pause gives up the lock until it is time to look again.
func (f *foresight) pause(changed <-chan struct{}, wanted []*start) {
	eng := f.engine
	var alarm <-chan time.Time
	var joined <-chan struct{}
	wake, isAsking := eng.now()+lookAgainEvery, false
	for _, s := range wanted {
		for _, r := range []rest{s.rest, f.radioRest} {
			if r.ends > eng.now() {
				wake, isAsking = min(wake, r.ends), isAsking || r.length < stockWaitsFor
			}
		}
	}
	if len(wanted) > 0 || len(f.prospects) > 0 && len(eng.loaders) > 0 { // What plays now may leave a bookmark.
		alarm, joined = time.After(seconds(wake-eng.now())), eng.joined.next()
	}
	if f.isAsking = isAsking; !isAsking {
		f.lull.raise()
	}
	eng.mu.Unlock()
	defer eng.mu.Lock()
	select {
	case <-changed:
	case <-joined:
	case <-alarm:
	case <-eng.life.Done():
	}
}

// awaitLull is for a request of the stock. It takes the lock.
func (f *foresight) awaitLull(ctx context.Context) {
	f.engine.mu.Lock()
	defer f.engine.mu.Unlock()
	for f.isAsking && f.engine.await(ctx, &f.lull) == nil {
	}
}

// wanted gives the starts in their order, and forgets all others. It gives up the lock meanwhile.
func (f *foresight) wanted() (wanted []*start) {
	eng := f.engine
	maps.DeleteFunc(f.prospects, func(seat playback.Seat, p prospect) bool { return seat != 0 && eng.now() > p.heard+prospectLasts })
	prospects, outlooks := maps.Clone(f.prospects), map[playback.Seat]playback.Prospect{}
	eng.mu.Unlock()
	for seat, p := range prospects {
		outlooks[seat] = p.read()
	}
	eng.mu.Lock()

	earlier := f.starts
	f.starts = map[startKey]*start{}
	want := func(why reason, rank int, at playback.Place, chosen playback.Choice) {
		isPlaying := func(s *loader) bool { return s.view.chosen.Seat == chosen.Seat && s.view.edition.Name == at.Title }
		if at.Title == "" || slices.ContainsFunc(eng.loaders, isPlaying) {
			return
		}
		chosen.Player.Screen = eng.screenOf(chosen.Player)
		key := startKey{why, at, chosen.Seat, fmt.Sprint(chosen.Player)}
		if f.starts[key] == nil {
			s := cmp.Or(earlier[key], &start{startKey: key})
			s.chosen, s.rank, f.starts[key], wanted = chosen, int(why)+rank, s, append(wanted, s)
		}
	}
	for _, s := range eng.loaders {
		if chosen := s.view.chosen; s.hasSequel() {
			chosen.AgeLimit = cmp.Or(outlooks[chosen.Seat].AgeLimit, chosen.AgeLimit)
			want(isSequel, 0, s.view.sequel(chosen.AgeLimit), chosen)
		}
	}
	for _, seat := range slices.Sorted(maps.Keys(outlooks)) {
		outlook := outlooks[seat]
		want(isOpen, 0, outlook.Open, outlook.Choice)
		for i, at := range outlook.Marked[:min(len(outlook.Marked), max(mostMarked/len(outlooks), 1))] {
			want(isMarked, i, at, outlook.Choice)
		}
	}
	slices.SortStableFunc(wanted, func(a, b *start) int { return cmp.Compare(a.rank, b.rank) })
	return wanted
}

// advance makes the next request, if it is time for one. It gives up the lock meanwhile.
func (f *foresight) advance(wanted []*start) bool {
	eng, r := f.engine, f.engine.radio
	if len(wanted) == 0 {
		return false
	}
	if r != f.at {
		f.at, f.radioRest = r, rest{}
		for _, s := range wanted {
			s.rest = rest{}
		}
	}
	now, room, isBusy := eng.now(), f.room(), false
	mayAsk := r != nil && now >= f.radioRest.ends && !slices.ContainsFunc(eng.loaders, func(s *loader) bool { return !s.canSpare() })
	for _, s := range wanted {
		lacking := f.firstLacking(s, &room)
		// A look-up and a manifest don't wait for idle time, so a site that has refused is spared those of bookmarks.
		if lacking == nil && (s.isKnown || room <= 0 || isBusy && s.reason == isMarked) {
			continue
		}
		eng.links.Need.Renew(seconds(2 * lookAgainEvery))
		if isBusy = isBusy || s.rest.length > 0; !mayAsk || now < s.rest.ends {
			continue
		}
		needsLookUp := !s.isKnown || now > s.lookedUp+prospectLasts
		if needsLookUp && !f.lookUps.Allow() {
			continue
		}
		if f.isAsking = true; needsLookUp {
			f.settle(s, f.lookUp(r, s))
		} else {
			f.settle(s, f.bring(r, s, *lacking))
		}
		return true
	}
	return false
}

// room gives the bytes that starts may take, of which no view counts on any.
func (f *foresight) room() int64 {
	h := &f.engine.held
	unpinned := h.capacity - h.stored - h.reserved
	for e := h.loose.Front(); e != nil; e = e.Next() {
		held, _ := e.Value.(*holding)
		unpinned += int64(held.Size)
	}
	return min(unpinned, int64(aheadShare*float64(h.capacity)))
}

// firstLacking takes a start's bytes off the room, and has those that are held make way last. It gives nil if no chunk is to be fetched.
func (f *foresight) firstLacking(s *start, room *int64) (lacking *edition.Opener) {
	eng := f.engine
	if s.verdict == nil || s.verdict(s.chosen.AgeLimit) != nil {
		return nil
	}
	for i, c := range s.chunks {
		if eng.stock.dir.Has(c.ID) {
			continue
		}
		if *room -= int64(c.Size); *room < 0 {
			break
		}
		if held := eng.held.chunks[c.Hash]; held != nil {
			eng.held.pin(held)
			eng.held.unpin(held)
		} else if lacking == nil {
			lacking = &s.chunks[i]
		}
	}
	return lacking
}

// settle takes the outcome of a request.
func (f *foresight) settle(s *start, err error) {
	verdict, isRefusal := apapi.Refused(err)
	switch now := f.engine.now(); {
	case err == nil:
		s.rest, f.radioRest = rest{}, rest{}
		return
	case isRefusal && verdict == bidding.RadioBusy:
		f.radioRest.lengthen(now)
	default:
		s.rest.lengthen(now)
	}
	slog.Debug("a start can't be fetched ahead just now", "error", err)
}

// lookUp gives up the lock meanwhile.
func (f *foresight) lookUp(r *radio, s *start) error {
	eng := f.engine
	ctx, cancel := context.WithTimeout(r.Ctx, seconds(stock.Within))
	defer cancel()
	eng.mu.Unlock()
	var chunks []edition.Opener
	e, verdict, err := eng.catalog.Foresee(ctx, r.Site, s.Title)
	if err == nil {
		const longestFilm = 1e6 // A bookmark may say anything.
		chunks = e.Opening(s.chosen.Player, s.Sound, seconds(min(s.Seconds, longestFilm)), seconds(aheadSeconds[s.reason]))
	}
	eng.mu.Lock()
	if err != nil && !errors.Is(err, ErrNoTitle) {
		return err
	}
	s.chunks, s.verdict, s.isKnown, s.lookedUp = chunks, verdict, true, eng.now()
	if e != nil && s.reason != isMarked && !slices.Contains(f.editions, e) {
		f.editions = append([]*edition.Edition{e}, f.editions[:min(len(f.editions), keptEditions-1)]...)
	}
	return nil
}

// bring fetches and stores a chunk. It gives up the lock meanwhile.
func (f *foresight) bring(r *radio, s *start, c edition.Opener) error {
	eng := f.engine
	ask := apapi.Ask{Tablet: eng.visitor.alias, Record: eng.placement.record, Size: c.Size, Request: stock.Request(c.ID)}
	came := Transfer{Source: Passed, AP: r.ap, Label: s.chosen.Label, Title: s.Title, Track: c.Playlist, Chunk: c.ID.Index, Bytes: int64(c.Size)}
	eng.mu.Unlock()
	b, err := readChunk(r.Ctx, seconds(stock.Within)+overdueGrace, c.Chunk, func(ctx context.Context) (io.ReadCloser, error) {
		delivery, err := r.Client.Chunk(ctx, ask)
		if came.First = time.Now(); err == nil && delivery.Placed {
			came.Source = Placed
		}
		return delivery, err
	})
	came.Last = time.Now()
	if err == nil {
		err = eng.keepLoose(c.Chunk, b, c.ID)
	}
	eng.mu.Lock()
	if err == nil {
		eng.cfg.Observer.transfers(came)
	}
	return err
}
