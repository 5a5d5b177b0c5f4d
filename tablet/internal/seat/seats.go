package seat

import (
	"log/slog"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/withheld"
	"velmora.example/roadside.git/tablet/internal/edition"
	"velmora.example/roadside.git/tablet/internal/playback"
)

// tidyEvery is how soon a seat that has left is forgotten, and one that has stopped playing leaves memory.
const tidyEvery = 10 * time.Second

// A page that plays makes two costly requests in 5 s, and some more at each touch.
const requestRate, requestBurst = 2, 60

// Seats are all of a tablet's. A passenger's is known by a key, which only that passenger has.
type Seats struct {
	// Own is the tablet's own seat.
	Own *Seat

	cfg       Config
	manifests *manifestFiles
	// loaded is told of each view that comes into memory.
	loaded chan struct{}
	began  time.Time
	// saver takes over a save that has failed. hasStrays says that it must finish forgetting somebody too.
	saver     *durable.Saver
	hasStrays atomic.Bool
	// areUnlisted is set until the spool has said which seats it has. listing is held while it is asked.
	areUnlisted atomic.Bool
	listing     pause.Lock

	// mu guards the rest, and each seat's presence. No other lock is taken under it.
	mu         sync.Mutex
	passengers crowd
	departures departures
	numbered   playback.Seat
	// lastTaken is when the latest seat was, even if the clock has gone back since.
	lastTaken time.Time
}

// New gives seats that remember nothing before Restore.
func New(cfg Config) *Seats {
	all := &Seats{cfg: cfg, manifests: &manifestFiles{spool: cfg.Spool, engine: cfg.Engine, uses: map[string]*manifestUse{}}}
	all.loaded, all.began = make(chan struct{}, 1), time.Now()
	all.saver = durable.NewSaver(all.catchUp, func(err error) { slog.Warn("the seats can't be saved yet", "error", err) })
	all.Own = all.newSeat(0, "", ownBounds)
	all.Own.saved = new(record)
	all.Own.Bookmarks.isUnread.Store(true)
	return all
}

// Vacant gives what a passenger reads who has taken no seat yet. It keeps no change.
func (all *Seats) Vacant(key string) *Seat {
	s := all.newSeat(0, "", passengersBounds)
	s.files.end()
	all.mu.Lock()
	defer all.mu.Unlock()
	s.key = keyOf(key)
	s.Bookmarks.history = all.departures.historyOf(s.key)
	return s
}

func (all *Seats) newSeat(number playback.Seat, prefix string, most bounds) *Seat {
	s := &Seat{files: &files{spool: all.cfg.Spool, prefix: prefix}, age: &ageLimit{operators: all.cfg.AgeLimit}}
	s.Views = &Views{cfg: all.cfg, number: number, most: most, files: s.files, age: s.age, manifests: all.manifests, loaded: all.loaded}
	s.Bookmarks, s.Allowance = newBookmarks(s.files), rate.NewLimiter(requestRate, requestBurst)
	return s
}

// newPassenger needs the lock.
func (all *Seats) newPassenger(text string) *Seat {
	all.numbered++
	s, named := all.newSeat(all.numbered, Folder+"/"+text+".", passengersBounds), parseStem(text)
	s.presence, s.Views.credit = presence{key: named.key, taken: named.taken, seen: time.Now()}, all.cfg.Viewing.NewCredit(named.id)
	if named.taken.After(all.lastTaken) {
		all.lastTaken = named.taken
	}
	return s
}

func (all *Seats) those(fits func(*Seat) bool) crowd {
	all.mu.Lock()
	defer all.mu.Unlock()
	return all.passengers.where(fits)
}

func anybody(*Seat) bool { return true }

func (all *Seats) each() crowd { return append(all.those(anybody), all.Own) }

// Find gives the seat that has a key, or nil, and notes that its passenger is there.
func (all *Seats) Find(key string, from netip.Addr) *Seat {
	all.mu.Lock()
	defer all.mu.Unlock()
	return all.find(keyOf(key), from)
}

func (all *Seats) find(key title.Hash, from netip.Addr) *Seat {
	at := slices.IndexFunc(all.passengers, func(s *Seat) bool { return s.key == key })
	if at < 0 {
		return nil
	}
	all.passengers[at].see(time.Now(), from)
	return all.passengers[at]
}

// FindByView is Find for a player that shows no key. It must ask from an address at which its seat has shown one.
func (all *Seats) FindByView(id string, from netip.Addr) *Seat {
	for _, s := range all.those(func(s *Seat) bool { return slices.Contains(s.addresses, from) }) {
		if s.Views.has(id) {
			all.mu.Lock()
			s.seen = time.Now()
			all.mu.Unlock()
			return s
		}
	}
	return nil
}

// Take is Find for a passenger who has something to keep. It makes the seat if need be, and returns once the spool has it.
func (all *Seats) Take(key string, from netip.Addr) (*Seat, error) {
	s, displaced := all.findOrAdd(keyOf(key), from)
	if displaced != nil {
		all.erase(displaced)
	}
	return s, all.save(s)
}

func (all *Seats) findOrAdd(key title.Hash, from netip.Addr) (s, displaced *Seat) {
	all.mu.Lock()
	defer all.mu.Unlock()
	s = all.find(key, from)
	if s != nil {
		return s, nil
	}
	now := time.Now()
	if len(all.passengers) >= MostKept {
		displaced = all.passengers.leastNeeded(now)
		all.passengers = all.passengers.where(func(s *Seat) bool { return s != displaced })
	}
	s = all.newPassenger(newStem(key, time.UnixMilli(max(now.UnixMilli(), all.lastTaken.UnixMilli()+1))))
	s.Bookmarks.history = all.departures.historyOf(key)
	s.see(now, from)
	s.start(all.cfg.Tasks)
	all.passengers = append(all.passengers, s)
	return s, displaced
}

// MayPlay says whether a seat would get a turn to play.
func (all *Seats) MayPlay(s *Seat) error {
	all.mu.Lock()
	defer all.mu.Unlock()
	if _, may := all.passengers.turnFor(time.Now(), s); !may && s != all.Own {
		return ErrFull
	}
	return nil
}

// Play begins or prolongs a seat's turn to play. The tablet's own needs none.
func (all *Seats) Play(s *Seat) error {
	if s == all.Own {
		return nil
	}
	lasts, err := all.giveTurn(s)
	if err == nil {
		s.Views.credit.EarnFor(lasts)
	}
	return err
}

func (all *Seats) giveTurn(s *Seat) (lasts time.Duration, err error) {
	all.mu.Lock()
	defer all.mu.Unlock()
	now := time.Now()
	stops, may := all.passengers.turnFor(now, s)
	if !may {
		return 0, ErrFull
	}
	if stops != nil {
		// One that had only paused may come back to a spare turn.
		stops.turnBegan, stops.hasWatched = time.Time{}, stops.hasWatched && now.Sub(stops.played) >= closedAfter
	}
	if !s.isPlaying(now) {
		s.turnBegan = now
	}
	s.played, s.hasWatched = now, s.hasWatched || now.Sub(s.turnBegan) >= watchedAfter
	return s.turnLasts(), nil
}

// IsPlaying reports a passenger's seat that has a turn.
func (all *Seats) IsPlaying(s *Seat) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	return s.isPlaying(time.Now())
}

// Count gives the number of passengers' seats, and of those that play.
func (all *Seats) Count() (kept, playing int) {
	now := time.Now()
	return len(all.those(anybody)), len(all.those(func(s *Seat) bool { return s.isPlaying(now) }))
}

// Start keeps the seats saved, and forgets those that have left.
func (all *Seats) Start() {
	tasks := all.cfg.Tasks
	all.Own.start(tasks)
	tasks.Spawn(func() { all.saver.Run(tasks.Life) })
	tasks.Spawn(func() {
		for pause.For(tasks.Life, pause.Chore(tidyEvery)) {
			all.tidy(time.Now())
		}
	})
	tasks.Spawn(func() {
		for {
			select {
			case <-all.loaded:
				all.boundIdle(time.Now())
			case <-tasks.Life.Done():
				return
			}
		}
	})
}

// boundIdle leaves views in memory for the seats that play, and for the few others that have used theirs last.
func (all *Seats) boundIdle(now time.Time) {
	used := map[*Views]time.Time{}
	for _, s := range all.those(func(s *Seat) bool { return !s.isPlaying(now) }) {
		if at, isLoaded := s.Views.lastUsed(); isLoaded {
			used[s.Views] = at
		}
	}
	idle := slices.SortedFunc(maps.Keys(used), func(a, b *Views) int { return used[a].Compare(used[b]) })
	for _, views := range idle[:max(len(idle)-MostIdle, 0)] {
		views.unloadUnlessUsedAfter(used[views])
	}
}

func (all *Seats) tidy(now time.Time) {
	if all.RecallPassengers() == nil {
		for _, s := range all.each() {
			_ = all.recall(s) // The next round tries again.
		}
	}
	all.forgetQuietly(func(s *Seat) bool { return now.Sub(s.seen) >= LeftAfter || s.isAbandoned.Load() && !s.wasAsked.Load() })
	for _, s := range slices.Backward(all.those(func(s *Seat) bool { return !s.isPlaying(now) })) {
		s.Views.rest(now)
	}
	for _, s := range all.each() {
		_ = all.save(s) // The saver tries again.
	}
}

// Passes gives those that the views began with.
func (all *Seats) Passes() (passes []originapi.Pass) {
	for _, s := range all.each() {
		passes = append(passes, s.Views.passes()...)
	}
	return passes
}

// Grants gives what the views have begun by.
func (all *Seats) Grants() (grants []withheld.Grant) {
	for _, s := range all.each() {
		grants = append(grants, s.Views.grants()...)
	}
	return grants
}

// LastWritten says when the file of each view from before the start was, by the view's ID.
func (all *Seats) LastWritten() map[string]time.Time {
	written := map[string]time.Time{}
	for _, s := range all.each() {
		maps.Copy(written, s.Views.lastWritten())
	}
	return written
}

// ReplaceOutline saves a whole manifest for the views that began on its outline, or have lost it.
func (all *Seats) ReplaceOutline(whole *edition.Edition) error {
	name := edition.ManifestFile(whole.Digest)
	all.manifests.hold(name, 0)
	defer all.manifests.release(name)
	isUsed := false
	for _, s := range all.each() {
		isUsed = s.Views.takeWhole(name, whole) || isUsed
	}
	if !isUsed {
		return nil
	}
	return all.manifests.save(name, whole.Encoded)
}
