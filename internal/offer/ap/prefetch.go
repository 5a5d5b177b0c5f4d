package ap

import (
	"context"
	"time"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/demand"
	"velmora.example/roadside.git/internal/offer/agent"
	"velmora.example/roadside.git/internal/offer/serve"
)

// following is the daemon's part in following demand.
type following struct {
	*core
	tracks      *tracks
	filler      *filler
	prefetchDue signal

	// The core's lock guards the rest.
	prefetcher demand.Prefetcher
	// visits wait for the next heartbeat. Only recent ones count, so few are kept while there is none.
	visits []chunk.TrackID
	hot    []demand.Hot
}

var _ agent.Follower = station{}

func (f *following) noteLook(now float64, look bidding.Look) {
	if !demand.IsVisit(look) {
		return
	}
	f.prefetcher.Visit(now)
	if len(f.visits) < fleetapi.MaxObserved {
		f.visits = append(f.visits, look.Track)
	}
}

func (s station) TakeVisits() []chunk.TrackID {
	s.mu.Lock()
	defer s.mu.Unlock()
	visits := s.following.visits
	s.following.visits = nil
	return visits
}

func (s station) SetHot(hot []demand.Hot) {
	defer s.following.prefetchDue.raise()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.following.hot = hot
}

// prefetch has the scheduler keep a part of each hot track in spare space.
func (f *following) prefetch(ctx context.Context) {
	for f.prefetchDue.waitAtMost(ctx, serve.PrefetchSeconds*time.Second) {
		f.mu.Lock()
		hot := f.hot
		f.mu.Unlock()
		shapes := f.shapesOf(ctx, hot)
		f.update(func() {
			f.scheduler.SetPrefetch(f.prefetcher.Prefetch(f.now(), hot, demand.Shelf{
				AP: f.holder.AP, Room: f.filler.spareRoom(), Load: f.scheduler.Load(f.now()), Spare: f.scheduler.Spare,
				Shape:  func(id chunk.TrackID) *chunk.Track { return shapes[id] },
				Placed: func(track *chunk.Track) chunk.Set { return f.holder.Offer(track.ID) },
			}))
		})
	}
}

// shapesOf leaves out a track that can't be had now. The next choice asks for it again.
func (f *following) shapesOf(ctx context.Context, hot []demand.Hot) map[chunk.TrackID]*chunk.Track {
	shapes := map[chunk.TrackID]*chunk.Track{}
	for _, h := range hot {
		track, err := f.tracks.track(ctx, h.Track)
		if err == nil {
			shapes[h.Track] = track.Shape()
		}
	}
	return shapes
}
