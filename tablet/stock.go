package tablet

import (
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/stock"
	"velmora.example/roadside.git/internal/play/stockdir"
	"velmora.example/roadside.git/tablet/internal/spool"
)

// ownStock is the tablet's stock as its views see it. All its methods need the engine's lock.
type ownStock struct {
	engine *engine
	path   string
	dir    *stockdir.Dir
	room   int64
	// found has the chunks that a view has looked for, so that each is one holding.
	found map[chunk.ID]*holding
	// Nothing is added before restEnds, since the disk was full.
	restEnds time.Time
}

func openStock(eng *engine) (*ownStock, error) {
	s := &ownStock{engine: eng, path: eng.cfg.Stock, found: map[chunk.ID]*holding{}}
	if s.path == "" && eng.cfg.Spool != "" {
		s.path = filepath.Join(eng.cfg.Spool, "stock")
	}
	if s.path != "" {
		s.room = stock.Room(int64(eng.cfg.Physics.TabletGB*1e9), eng.cfg.Physics.ChunkBytes)
	}
	var err error
	s.dir, err = stockdir.Open(s.path, s.room)
	if err != nil {
		slog.Warn("doing without the stock until the next start, since its folder can't be listed", "error", err)
		s.path, s.room = "", 0
		s.dir, err = stockdir.Open(s.path, s.room)
	}
	if err == nil && eng.cfg.Observer.Unstocked != nil {
		s.dir.Deleted = func(id chunk.ID) { eng.cfg.Observer.Unstocked(uint64(id.Track), id.Index) }
	}
	return s, err
}

// reserved gives the room that views can't have. They have it all until the origin has given a list.
func (s *ownStock) reserved() int64 {
	if !s.dir.InUse() {
		return 0
	}
	return s.room + stock.AtOnce*s.engine.cfg.Physics.ChunkBytes // A chunk is written before another makes way for it.
}

func (s *ownStock) bytes() (bytes int64) {
	s.dir.Inspect(func(shelf *stock.Shelf) { bytes = shelf.Bytes() })
	return bytes
}

func (s *ownStock) depth() (bytes int64) {
	s.dir.Inspect(func(shelf *stock.Shelf) { bytes = shelf.Depth() })
	return bytes
}

// find gives nil for a chunk that is not stocked, or whose hash has yet to come.
func (s *ownStock) find(id chunk.ID, want title.Chunk) *holding {
	if s.room == 0 || want.Hash == (title.Hash{}) || !s.dir.Has(id) {
		return nil
	}
	if s.found[id] == nil {
		s.found[id] = &holding{Chunk: want, cameAs: id, keptAs: Kept, stocked: true}
	}
	return s.found[id]
}

// supply gives a stream the chunk at an index, if it is stocked and still to be played.
func (s *ownStock) supply(to *stream, index int32) {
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

// forgetDropped follows a change of the folder. It starts again the streams that counted on a chunk which is gone.
func (s *ownStock) forgetDropped() {
	isGone := func(held *holding) bool { return held.stocked && !s.dir.Has(held.cameAs) }
	for _, stream := range slices.Clone(s.engine.streams) {
		if slices.ContainsFunc(slices.Collect(maps.Values(stream.pinned)), isGone) {
			stream.restart()
		}
	}
	if len(s.engine.streams) == 0 {
		clear(s.found)
	}
}
