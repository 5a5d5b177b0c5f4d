package demand

import (
	"cmp"
	"slices"

	"velmora.example/roadside.git/internal/base/recent"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/flow"
)

// journal/following-demand.md says how these were fitted.
const (
	// visitSeconds is the time over which an access point counts its own visits. A usual one has thirty in it.
	visitSeconds = 300
	// A hot track is taken to stay so for horizonSeconds, which is about one more view.
	horizonSeconds = 1800
	// leastHits is how many pulls a chunk must save. It costs one, and some hits only replace an idle link's relay.
	leastHits = 1.3
	// hitWorth is the bid for each pull that is saved. Less never wins a full backhaul, where the hits are.
	hitWorth = 4
	// Where cellular lets players stall, a pull now costs up to strainCost times more than one later saves. Less has
	// prefetching cause stalls, and more only puts it off.
	strainCost = 2

	// reuseWorth is the same for a viewer's own pull, which is made at whatever site the viewer is. More lets the hot
	// titles' viewers push all others aside.
	reuseWorth = 0.3
	// Guides show what the backhaul could bring within soonSeconds, as most of a tablet's way is further off than that.
	soonSeconds = 300

	// Prefetching takes at most prefetchPart of the spare space, and leaves a relayed or staged chunk passingSeconds in the rest.
	prefetchPart   = 0.6
	passingSeconds = 300
	// mostPicks of a track bound the memory and the work. Even a jam has a use for fewer.
	mostPicks = 512
)

// A Shelf is what a Prefetcher needs to know of its access point.
type Shelf struct {
	AP int32
	// Room is the spare space, in bytes.
	Room int64
	Load flow.Load
	// Shape gives nil for a track that is not at hand. Placed and Spare give the chunks that are offered of one.
	Shape  func(chunk.TrackID) *chunk.Track
	Placed func(*chunk.Track) chunk.Set
	Spare  func(chunk.TrackID) chunk.Set
}

// prefetchRoom leaves room for what viewers pull. Without it, their chunks and the prefetched ones would push each other out.
func (s *Shelf) prefetchRoom() int64 {
	passing := passingSeconds * float64(s.Load.BackhaulRate*s.Load.Backhaul)
	return int64(min(prefetchPart*float64(s.Room), float64(s.Room)-passing))
}

// A Prefetcher chooses what one access point prefetches. Each draws its own chunks of a hot track, so that a road has them
// as a placement would: the opening everywhere, and later ones ever further apart. It is not safe for concurrent use.
type Prefetcher struct {
	visits recent.Sum
	tracks hotTracks
}

// NewPrefetcher returns a Prefetcher that has had no visits.
func NewPrefetcher() Prefetcher { return Prefetcher{visits: recent.NewSum(visitSeconds)} }

// Visit counts a tablet that has come here, whatever it plays. Times count from the access point's start.
func (s *Prefetcher) Visit(now float64) { s.visits.Add(now, 1) }

// Prefetch says what is worth having here.
func (s *Prefetcher) Prefetch(now float64, hot []Hot, shelf Shelf) PrefetchPlan {
	visitors := horizonSeconds * s.visits.Total(now) / min(max(now, WindowSeconds), visitSeconds)
	// Of those, so many are worth a pull now.
	counted := visitors / (1 + strainCost*float64(shelf.Load.Strain))
	s.follow(hot, &shelf)
	chunks := s.choose(counted, &shelf)
	return PrefetchPlan{Chunks: chunks, Depth: s.depth(visitors, chunks, &shelf), Reuse: s.reuse(counted, &shelf)}
}

// follow forgets the tracks that are no longer hot, or not at hand.
func (s *Prefetcher) follow(hot []Hot, shelf *Shelf) {
	known := s.tracks
	s.tracks = nil
	for _, h := range hot {
		track := shelf.Shape(h.Track)
		if track == nil {
			continue
		}
		t := known.find(h.Track)
		if t == nil {
			t = &hotTrack{chosen: chunk.NewSet(track.Count)}
		}
		t.Hot, t.shape = h, track
		s.tracks = append(s.tracks, t)
	}
}

// choose gives the chunks that pay and fit, the best first.
func (s *Prefetcher) choose(visitors float64, shelf *Shelf) (prefetch []Prefetch) {
	for _, t := range s.tracks {
		prefetch = append(prefetch, t.worthwhile(visitors, shelf)...)
	}
	slices.SortStableFunc(prefetch, func(a, b Prefetch) int { return cmp.Compare(b.Worth, a.Worth) })
	room := shelf.prefetchRoom()
	for i, st := range prefetch {
		room -= st.Size
		if room < 0 {
			return prefetch[:i]
		}
		s.tracks.find(st.Chunk.Track).chosen.Add(st.Chunk.Index)
	}
	return prefetch
}

// depth gives the most visitors, up to so many, for whom every chunk that would save a pull is here or soon will be.
func (s *Prefetcher) depth(visitors float64, prefetch []Prefetch, shelf *Shelf) float32 {
	if len(s.tracks) == 0 {
		return 0
	}
	coming := map[chunk.ID]bool{}
	bytes := soonSeconds * float64(shelf.Load.BackhaulRate)
	for _, st := range prefetch {
		if bytes > 0 && !shelf.Spare(st.Chunk.Track).Has(st.Chunk.Index) {
			coming[st.Chunk] = true
			bytes -= float64(st.Size)
		}
	}
	for _, t := range s.tracks {
		visitors = min(visitors, t.depth(coming, shelf))
	}
	return float32(visitors)
}

// reuse gives what a viewer's pull of a chunk is worth to later visitors, who find it spare. No guide shows such
// a copy, so a tablet with a ladder will have taken a smaller rung by then, and there it is worth nothing.
func (s *Prefetcher) reuse(visitors float64, shelf *Shelf) func(chunk.ID) float64 {
	type hitsOf func(index int32) float64
	tracks := map[chunk.TrackID]hitsOf{}
	for _, t := range s.tracks {
		if t.Outline.Ladder {
			continue
		}
		hot, shape := t.Hot, t.shape
		viewers := visitors * float64(t.Share)
		density := float64(shelf.Spare(t.Track).Len()) / float64(max(shape.Count, 1))
		tracks[t.Track] = func(index int32) float64 { return viewers * hot.use(shape, index, density) }
	}
	return func(id chunk.ID) float64 {
		hits := tracks[id.Track]
		if hits == nil {
			return 0
		}
		return reuseWorth * hits(id.Index)
	}
}

// A Prefetch is a chunk that is worth having in spare space before any tablet has asked for it.
type Prefetch struct {
	Chunk chunk.ID
	Size  int64
	// Worth is its bid for the backhaul.
	Worth float32
}

// A PrefetchPlan is what an access point does for the hot tracks.
type PrefetchPlan struct {
	// Chunks are those to have, the best first.
	Chunks []Prefetch
	// Depth is for Load.StockDepth.
	Depth float32
	// Reuse, if not nil, gives what a viewer's pull of a chunk bids besides, for the tablets that will find it spare.
	Reuse func(chunk.ID) float64
}
