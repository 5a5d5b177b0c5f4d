package demand

import (
	"cmp"
	"math"
	"slices"

	"velmora.example/roadside.git/internal/base/draw"
	"velmora.example/roadside.git/internal/media/chunk"
)

// The usual tablet meets an access point every hopSeconds. A view lasts usualViewSeconds until that is measured, and resumedShare of
// them begin in mid-title. These only shape which chunks are drawn, so they need not be exact.
const (
	hopSeconds       = 30
	usualViewSeconds = 1200
	resumedShare     = 0.25
)

// hotTrack is what an access point remembers of a track while it is hot.
type hotTrack struct {
	Hot
	shape *chunk.Track
	// picks has its most useful chunks once any could be worthwhile, and chosen those that have ever been prefetched.
	picks  []pick
	chosen chunk.Set
}

type hotTracks []*hotTrack

func (all hotTracks) find(id chunk.TrackID) *hotTrack {
	for _, t := range all {
		if t.Track == id {
			return t
		}
	}
	return nil
}

// A pick is a chunk, and the share of the other access points that rank it higher, and so have it first.
type pick struct {
	index   int32
	density float32
}

// pickSeed draws the density of each of an access point's picks. The origin draws the same for its guides.
func pickSeed(track chunk.TrackID, ap int32) draw.Seed { return draw.Seed(track).Item(int(ap)) }

func (h Hot) drawPicks(track *chunk.Track, ap int32) []pick {
	seed := pickSeed(track.ID, ap)
	picks, uses := make([]pick, track.Count), make([]float64, track.Count)
	for i := range track.Count {
		density := seed.Item(int(i)).Share()
		picks[i], uses[i] = pick{i, float32(density)}, h.use(track, i, density)
	}
	slices.SortStableFunc(picks, func(a, b pick) int { return cmp.Compare(uses[b.index], uses[a.index]) })
	return slices.Clone(picks[:min(len(picks), mostPicks)])
}

// worthwhile gives the picks that save more pulls than they cost, if so many visitors come by.
func (t *hotTrack) worthwhile(visitors float64, shelf *Shelf) (prefetch []Prefetch) {
	track, viewers := t.shape, visitors*float64(t.Share)
	if viewers < leastHits { // A viewer is one hit at most.
		return nil
	}
	if t.picks == nil {
		t.picks = t.drawPicks(track, shelf.AP)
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
		hits := viewers * t.use(track, p.index, float64(p.density)+relayed)
		if hits >= leastHits && !placed.Has(p.index) {
			id := chunk.ID{Track: track.ID, Index: p.index}
			prefetch = append(prefetch, Prefetch{Chunk: id, Size: track.Size(p.index), Worth: float32(hitWorth * (hits - 1))})
		}
	}
	return prefetch
}

// depth gives the visitors that it takes for one hit on the best pick that is neither here nor coming.
func (t *hotTrack) depth(coming map[chunk.ID]bool, shelf *Shelf) float64 {
	if t.picks == nil {
		return leastHits / float64(t.Share) // Below that, no pick is worthwhile.
	}
	placed, spare := shelf.Placed(t.shape), shelf.Spare(t.Track)
	for i, p := range t.picks {
		here := placed.Has(p.index) || spare.Has(p.index) || coming[chunk.ID{Track: t.Track, Index: p.index}]
		if !here || i == mostPicks-1 {
			return 1 / (float64(t.Share) * t.use(t.shape, p.index, float64(p.density)))
		}
	}
	return math.Inf(1)
}

// use gives the chance that a visitor has yet to play a chunk, will do so, and meets no other copy
// before, if that share of the access points has one.
func (h Hot) use(track *chunk.Track, index int32, density float64) float64 {
	viewSeconds := float64(max(cmp.Or(h.Outline.ViewSeconds, usualViewSeconds), hopSeconds))
	position, length := track.Start(index), float64(track.Count)*track.Seconds
	// With each second of slack, a view may end, or meet a copy.
	decay := 1/viewSeconds + density/hopSeconds
	needed := math.Exp(-decay * position)
	fresh := (position + hopSeconds) * needed
	// A resumed view began anywhere before the chunk, so this is the integral of that over its slack.
	resumed := (1 - needed*(1+decay*position)) / (decay * decay) / max(length, hopSeconds)
	return ((1-resumedShare)*fresh + resumedShare*resumed) / viewSeconds
}
