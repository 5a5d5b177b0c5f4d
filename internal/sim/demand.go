package sim

import (
	"math"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/demand"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/offer/serve"
)

// hotBytes is what the origin sends of each hot track.
const hotBytes = 38

// following is the origin's part in following demand.
type following struct {
	census demand.Census
	hot    []demand.Hot
}

// A visit is on its way to the origin.
type visit struct {
	ap    int32
	track chunk.TrackID
}

// countVisits hands the last step's visits to the census. Only the product's own placement follows demand.
func (w *world) countVisits() {
	for _, k := range w.workers {
		for _, v := range k.visits {
			w.census.Visit(v.ap, v.track)
		}
		k.visits = k.visits[:0]
	}
	active, ours := w.known.Placement.(*placement.Placement)
	if ours && w.shared.majority {
		w.hot = w.census.Hot(w.now, active.Table, w.outline)
		w.known.Prefetch = w.known.Prefetch.For(w.hot)
	}
}

func (w *world) outline(id chunk.TrackID) demand.Outline {
	title, _ := w.plane.Title(id)
	return demand.Outline{Count: w.city.Titles[title].Chunks, Seconds: float32(w.city.ChunkS), Ladder: w.rungs > 1, ViewSeconds: float32(w.known.Flow.Audience.MeanSeconds())}
}

func (s *station) noteVisit(k *worker, now float64, look bidding.Look) {
	if !demand.IsVisit(look) {
		return
	}
	s.prefetcher.Visit(now)
	if s.reachesOrigin() {
		k.visits = append(k.visits, visit{s.ap, look.Track})
	}
}

// prefetch chooses what the station prefetches, when that is due. Stations take turns, as daemons that began at any time do.
func (s *station) prefetch(k *worker) {
	due := math.Mod(k.now+float64(s.ap), serve.PrefetchSeconds) < k.end-k.now
	if !due || len(k.hot) == 0 && !s.prefetched || !s.reachesOrigin() {
		return
	}
	s.backhaul.news += float64(hotBytes*len(k.hot)) * serve.PrefetchSeconds / demand.WindowSeconds
	prefetch := s.prefetcher.Prefetch(k.now, k.hot, demand.Shelf{
		AP: s.ap, Room: s.spareRoom, Load: s.scheduler.Load(k.now), Spare: s.scheduler.Spare,
		Shape: func(id chunk.TrackID) *chunk.Track {
			s.fetchHashes(k, k.now, id)
			title, _ := k.plane.Title(id)
			track := *k.plane.Ladder(title)[k.firstRung]
			track.ID = id // It may be of an earlier version.
			return &track
		},
		Placed: func(track *chunk.Track) chunk.Set {
			placed := chunk.NewSet(track.Count)
			k.plane.Held(s.ap, track, placed)
			return placed
		},
	})
	s.prefetched, s.stale = len(k.hot) > 0, true
	s.scheduler.SetPrefetch(prefetch)
}
