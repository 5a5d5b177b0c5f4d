package demand

import (
	"slices"
	"sync"

	"velmora.example/roadside.git/internal/media/chunk"
)

// A Forecast works out what any access point prefetches from its depth alone, so that guides can show prefetched chunks
// though no access point reports a chunk. It is safe for concurrent use, and a nil one knows of none.
type Forecast struct {
	hot  []Hot
	uses map[chunk.TrackID]func() []useByDensity
}

// A Forecast takes stretch chunks in a row to be of the same use, and tells so many densities apart. Finer
// ones would only move the last few picks, and make its tables too large for a processor's cache.
const stretch, densities = 8, 256

// useByDensity has the use of a stretch's chunks, times their track's share.
type useByDensity [densities]float32

// For gives the forecast for these hot tracks, which is f itself if they are f's.
func (f *Forecast) For(hot []Hot) *Forecast {
	if f != nil && slices.Equal(f.hot, hot) {
		return f
	}
	next := &Forecast{hot: hot, uses: map[chunk.TrackID]func() []useByDensity{}}
	for _, h := range hot {
		if h.Outline.Count > 0 {
			next.uses[h.Track] = sync.OnceValue(h.uses)
		}
	}
	return next
}

func (h Hot) uses() []useByDensity {
	track := &chunk.Track{Count: h.Outline.Count, Seconds: float64(h.Outline.Seconds)}
	uses := make([]useByDensity, (h.Outline.Count+stretch-1)/stretch)
	for n := range uses {
		middle := int32(n*stretch + stretch/2)
		for d := range densities {
			uses[n][d] = h.Share * float32(h.use(track, middle, (float64(d)+0.5)/densities))
		}
	}
	return uses
}

// Covers reports whether a track is prefetched.
func (f *Forecast) Covers(track chunk.TrackID) bool { return f != nil && f.uses[track] != nil }

// Add adds to a set the chunks of a track that an access point of this depth prefetches.
func (f *Forecast) Add(ap int32, depth float32, track *chunk.Track, into chunk.Set) {
	if !f.Covers(track.ID) || depth <= 0 {
		return
	}
	uses, seed := f.uses[track.ID](), pickSeed(track.ID, ap)
	for i := range min(int(track.Count), len(uses)*stretch) {
		density := int(seed.Item(i).Share() * densities)
		if depth*uses[i/stretch][density] > 1 {
			into.Add(int32(i))
		}
	}
}
