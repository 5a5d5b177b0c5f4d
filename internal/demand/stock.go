package demand

import (
	"cmp"
	"math"
	"slices"

	"velmora.example/roadside.git/internal/chunk"
	"velmora.example/roadside.git/internal/draw"
	"velmora.example/roadside.git/internal/recent"
	"velmora.example/roadside.git/internal/serve"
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
	// stock cause stalls, and more only puts it off.
	strainCost = 2

	// Stock takes at most stockPart of the spare space, and leaves a relayed or staged chunk passingSeconds in the rest.
	stockPart      = 0.6
	passingSeconds = 300
	// mostPicks of a track bound the memory and the work. Even a jam has a use for fewer.
	mostPicks = 512
)

// The usual tablet meets an access point every hopSeconds. A view lasts viewSeconds, and resumedShare of
// them begin in mid-title. These only shape which chunks are drawn, so they need not be exact.
const (
	hopSeconds   = 30
	viewSeconds  = 1200.0
	resumedShare = 0.25
)

// A Shelf is what a Stocker needs to know of its access point.
type Shelf struct {
	AP int32
	// Room is the spare space, in bytes.
	Room int64
	Load serve.Load
	// Shape gives nil for a track that is not at hand. Placed and Spare give the chunks that are offered of one.
	Shape  func(chunk.TrackID) *chunk.Track
	Placed func(*chunk.Track) chunk.Set
	Spare  func(chunk.TrackID) chunk.Set
}

// stockRoom leaves room for what viewers pull. Without it, their chunks and the stock would push each other out.
func (s *Shelf) stockRoom() int64 {
	passing := passingSeconds * float64(s.Load.BackhaulRate*s.Load.Backhaul)
	return int64(min(stockPart*float64(s.Room), float64(s.Room)-passing))
}

// A Stocker chooses one access point's stock. Each draws its own chunks of a hot track, so that a road has them
// as a placement would: the opening everywhere, and later ones ever further apart. It is not safe for concurrent use.
type Stocker struct {
	visits recent.Sum
	tracks map[chunk.TrackID]*hotTrack
}

// hotTrack is what is remembered of a track while it is hot.
type hotTrack struct {
	// picks has its most useful chunks once any could be worthwhile, and chosen those that have ever been stock.
	picks  []pick
	chosen chunk.Set
}

// A pick is a chunk, and the share of the other access points that rank it higher, and so have it first.
type pick struct {
	index   int32
	density float32
}

// NewStocker returns a Stocker that has had no visits.
func NewStocker() Stocker { return Stocker{visits: recent.NewSum(visitSeconds)} }

// Visit counts a tablet that has come here, whatever it plays. Times count from the access point's start.
func (s *Stocker) Visit(now float64) { s.visits.Add(now, 1) }

// Stock gives the chunks that are worth having here, the best first.
func (s *Stocker) Stock(now float64, hot []Hot, shelf Shelf) (stock []serve.Stock) {
	visitors := horizonSeconds * s.visits.Total(now) / min(max(now, WindowSeconds), visitSeconds)
	visitors /= 1 + strainCost*float64(shelf.Load.Strain)
	known := s.tracks
	s.tracks = map[chunk.TrackID]*hotTrack{}
	for _, h := range hot {
		track := shelf.Shape(h.Track)
		if track == nil {
			continue
		}
		t := known[h.Track]
		if t == nil {
			t = &hotTrack{chosen: chunk.NewSet(track.Count)}
		}
		s.tracks[h.Track] = t
		stock = append(stock, t.worthwhile(track, visitors*float64(h.Share), &shelf)...)
	}
	slices.SortStableFunc(stock, func(a, b serve.Stock) int { return cmp.Compare(b.Worth, a.Worth) })
	room := shelf.stockRoom()
	for i, st := range stock {
		room -= st.Size
		if room < 0 {
			return stock[:i]
		}
		s.tracks[st.Chunk.Track].chosen.Add(st.Chunk.Index)
	}
	return stock
}

func drawPicks(track *chunk.Track, ap int32) []pick {
	seed := draw.Seed(track.ID).Item(int(ap))
	picks, uses := make([]pick, track.Count), make([]float64, track.Count)
	for i := range track.Count {
		density := seed.Item(int(i)).Share()
		picks[i], uses[i] = pick{i, float32(density)}, use(track, i, density)
	}
	slices.SortStableFunc(picks, func(a, b pick) int { return cmp.Compare(uses[b.index], uses[a.index]) })
	return slices.Clone(picks[:min(len(picks), mostPicks)])
}

// worthwhile gives the picks that save more pulls than they cost, if so many of the track's viewers come by.
func (t *hotTrack) worthwhile(track *chunk.Track, viewers float64, shelf *Shelf) (stock []serve.Stock) {
	if viewers < leastHits { // A viewer is one hit at most.
		return nil
	}
	if t.picks == nil {
		t.picks = drawPicks(track, shelf.AP)
	}
	// Relays leave spare copies too, and the road is taken to have as many as there are here.
	relayed := 0.0
	for index := range shelf.Spare(track.ID).All() {
		if !t.chosen.Has(index) {
			relayed += 1 / float64(track.Count)
		}
	}
	placed := shelf.Placed(track)
	for _, p := range t.picks {
		hits := viewers * use(track, p.index, float64(p.density)+relayed)
		if hits >= leastHits && !placed.Has(p.index) {
			id := chunk.ID{Track: track.ID, Index: p.index}
			stock = append(stock, serve.Stock{Chunk: id, Size: track.Size(p.index), Worth: float32(hitWorth * (hits - 1))})
		}
	}
	return stock
}

// use gives the chance that a visitor has yet to play a chunk, will do so, and meets no other copy
// before, if that share of the access points has one.
func use(track *chunk.Track, index int32, density float64) float64 {
	position, length := track.Start(index), float64(track.Count)*track.Seconds
	// With each second of slack, a view may end, or meet a copy.
	decay := 1/viewSeconds + density/hopSeconds
	needed := math.Exp(-decay * position)
	fresh := (position + hopSeconds) * needed
	// A resumed view began anywhere before the chunk, so this is the integral of that over its slack.
	resumed := (1 - needed*(1+decay*position)) / (decay * decay) / max(length, hopSeconds)
	return ((1-resumedShare)*fresh + resumedShare*resumed) / viewSeconds
}
