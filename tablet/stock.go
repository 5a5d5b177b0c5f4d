package tablet

import (
	"cmp"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/stock"
	"velmora.example/roadside.git/internal/model/withheld"
	"velmora.example/roadside.git/internal/play/stockdir"
	"velmora.example/roadside.git/tablet/internal/spool"
)

// loadWait is how long a start waits for the stock. A large one comes later, and views do without it meanwhile.
const loadWait = time.Second

// ownStock is the tablet's stock as its views see it. All its methods need the engine's lock.
type ownStock struct {
	engine *engine
	path   string
	dir    *stockdir.Dir
	// room is what the tablet's size leaves it. The disk may have less.
	room int64
	// listed is closed once the folder has been, unless unlisted says why not, and swept once what has no place is deleted.
	listed, swept chan struct{}
	unlisted      error
	isLoaded      bool
	// found has the chunks that a view has looked for, so that each is one holding. Those that none has pinned are forgotten at forgetAt.
	found    map[chunk.ID]*holding
	forgetAt int
	// drops is the folder's count when the loaders last followed it.
	drops int64
	// Nothing is added before restEnds, since the disk was full.
	restEnds time.Time
}

// openStock waits for the folder for loadWait at the most.
func openStock(eng *engine) *ownStock {
	s := &ownStock{engine: eng, path: eng.cfg.Stock, listed: make(chan struct{}), swept: make(chan struct{}), found: map[chunk.ID]*holding{}}
	if s.path == "" && eng.cfg.Spool != "" {
		s.path = filepath.Join(eng.cfg.Spool, "stock")
	}
	if s.path != "" {
		s.room = stock.Room(int64(eng.cfg.Physics.TabletGB*1e9), eng.cfg.Physics.ChunkBytes, eng.cfg.ServesSeats)
	}
	s.dir = stockdir.New(eng.life, s.path, s.room)
	if eng.cfg.Observer.Unstocked != nil {
		s.dir.Deleted = func(id chunk.ID) { eng.cfg.Observer.Unstocked(uint64(id.Track), id.Index) }
	}
	eng.spawn(s.load)
	select {
	case <-s.swept:
		s.takeUp()
	case <-time.After(loadWait):
	}
	return s
}

// load runs without the lock.
func (s *ownStock) load() {
	defer close(s.swept)
	sweep, err := s.dir.Load()
	s.unlisted = err
	close(s.listed)
	if err == nil {
		sweep()
	}
}

// takeUp follows the listing.
func (s *ownStock) takeUp() {
	s.isLoaded = true
	if s.unlisted != nil && s.engine.life.Err() == nil {
		slog.Warn("doing without the stock until the next start, since its folder can't be listed", "error", s.unlisted)
		s.path, s.room = "", 0
	}
}

// awaitFolder returns once the stock may be added to. It gives up the lock meanwhile.
func (s *ownStock) awaitFolder() {
	eng := s.engine
	await := func(done <-chan struct{}) {
		eng.mu.Unlock()
		defer eng.mu.Lock()
		<-done
	}
	if s.isLoaded {
		return
	}
	await(s.listed)
	s.takeUp()
	s.fitViews()
	for _, loader := range eng.loaders {
		for index := loader.next; int(index) < len(loader.track.Chunks); index++ {
			s.supply(loader, index)
		}
		loader.view.changed.raise()
	}
	await(s.swept)
}

// dropPurged deletes the versions that the origin has purged, without waiting for its next list. The caller doesn't hold the lock.
func (s *ownStock) dropPurged() {
	var listed *stock.List
	s.dir.Inspect(func(shelf *stock.Shelf) { listed = shelf.List() })
	for _, t := range listed.Tracks() {
		s.dropIfPurged(t)
	}
	s.engine.mu.Lock()
	defer s.engine.mu.Unlock()
	s.forgetDropped()
}

// dropIfPurged reports whether the track is. The caller doesn't hold the lock.
func (s *ownStock) dropIfPurged(t stock.Track) bool {
	list := s.engine.withheld.List
	isPurged := list.Ends(withheld.Grant{First: cmp.Or(t.First, t.ID), Given: withheld.Version{Era: list.Version().Era}})
	if isPurged {
		s.dir.DropTrack(t.ID)
	}
	return isPurged
}

// fitViews gives the views what the stock leaves.
func (s *ownStock) fitViews() {
	eng := s.engine
	before := eng.held.capacity
	eng.fitCapacity()
	for _, loader := range slices.Clone(eng.loaders) {
		if eng.held.capacity < before {
			loader.restart()
		}
	}
}

// reserved gives the room that views can't have. They have it all until the origin has given a list.
func (s *ownStock) reserved() int64 {
	if s.room == 0 || s.isLoaded && !s.dir.InUse() {
		return 0
	}
	return s.room + stock.AtOnce*s.engine.cfg.Physics.ChunkBytes // A chunk is written before another makes way for it.
}

func (s *ownStock) bytes() (bytes int64) {
	s.dir.Inspect(func(shelf *stock.Shelf) { bytes = shelf.Bytes() })
	return bytes
}

func (s *ownStock) depth() (bytes int64) {
	s.dir.Inspect(func(shelf *stock.Shelf) {
		bytes = shelf.Depth()
		if bytes == shelf.Room() && bytes != s.room { // A disk's exact room would tell this tablet from others.
			bytes = stock.Roughly(bytes)
		}
	})
	return bytes
}

// find gives nil for a chunk that is not stocked, or whose hash has yet to come.
func (s *ownStock) find(id chunk.ID, want title.Chunk) *holding {
	if s.room == 0 || want.Hash == (title.Hash{}) || !s.dir.Has(id) {
		return nil
	}
	if len(s.found) >= s.forgetAt {
		const leastKept = 1024
		maps.DeleteFunc(s.found, func(_ chunk.ID, held *holding) bool { return held.pins == 0 })
		s.forgetAt = 2*len(s.found) + leastKept
	}
	if s.found[id] == nil {
		s.found[id] = &holding{Chunk: want, cameAs: id, keptAs: Kept, stocked: true}
	}
	return s.found[id]
}

// supply gives a loader the chunk at an index, if it is stocked and still to be played.
func (s *ownStock) supply(to *loader, index int32) {
	part := fetch.Part{Index: index}
	if index < to.next || int(index) >= len(to.track.Chunks) || to.pinned[part] != nil {
		return
	}
	held := s.find(chunk.ID{Track: to.track.ID, Index: index}, to.feed.Chunk(part))
	if held != nil {
		to.pin(part, held)
		to.fetch.Stocked(index)
		to.noteKept(part, held)
	}
}

// read gives a chunk's verified bytes, or nil. It gives up the lock meanwhile. A wrong chunk takes the rest of its track
// with it, since those may have come from the same access point, and each would be found out only when it is due.
func (s *ownStock) read(held *holding) []byte {
	s.engine.mu.Unlock()
	b, err := s.dir.Read(held.cameAs, held.Chunk)
	s.engine.mu.Lock()
	if err == nil || s.engine.mustOutwait(held, err) {
		return b
	}
	s.engine.mu.Unlock()
	switch {
	case !s.dir.Has(held.cameAs):
	case spool.IsHung(err):
		slog.Warn("a stocked chunk can't be read, and will be fetched again", "track", held.cameAs.Track, "error", err)
		s.dir.Drop(held.cameAs)
	default:
		slog.Warn("a stocked chunk is damaged, and its track will be fetched again", "track", held.cameAs.Track, "error", err)
		s.dir.DropTrack(held.cameAs.Track)
	}
	s.engine.mu.Lock()
	s.forgetDropped()
	return nil
}

// makeWay deletes a chunk for the sake of a full disk, and reports false if there is none. It gives up the lock meanwhile.
func (s *ownStock) makeWay() bool {
	s.engine.mu.Unlock()
	dropped := s.dir.DropLeast()
	s.engine.mu.Lock()
	if dropped {
		s.rest()
		s.forgetDropped()
	}
	return dropped
}

func (s *ownStock) rest() { s.restEnds = time.Now().Add(seconds(stock.ListEvery)) }

// forgetDropped follows a change of the folder. It starts again the loaders that counted on a chunk which is gone.
func (s *ownStock) forgetDropped() {
	drops := s.dir.Drops()
	if drops == s.drops {
		return
	}
	s.drops = drops
	isGone := func(held *holding) bool { return held.stocked && !s.dir.Has(held.cameAs) }
	for _, loader := range slices.Clone(s.engine.loaders) {
		if slices.ContainsFunc(slices.Collect(maps.Values(loader.pinned)), isGone) {
			loader.restart()
		}
	}
}
