package serve

import (
	"math"
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/demand"
)

// prefetcher stands for the tablets that have yet to come. What is prefetched is staged for it.
const prefetcher bidding.Tablet = math.MaxUint64

// PrefetchSeconds is the time between calls of SetPrefetch.
const PrefetchSeconds = 30

const (
	// prefetchAtOnce is how many chunks to prefetch wait for the backhaul. The second keeps it from idling.
	prefetchAtOnce = 2
	// Prefetching bids its worth for at most prefetchShare of the backhaul, since viewers lose ever more with each
	// further part. For the rest it bids idleWorth, which is less than any chunk that is needed.
	prefetchShare = 0.5
	idleWorth     = 0.1
)

// SetPrefetch takes over a PrefetchPlan in place of the last. Its chunks that are spare count as used now, so they
// stay for as long as they are listed. The others are pulled in turn.
func (s *Scheduler) SetPrefetch(plan demand.PrefetchPlan) {
	s.meter.load.StockDepth, s.reuse = plan.Depth, plan.Reuse
	s.hot = s.hot[:0]
	for _, st := range plan.Chunks {
		if !slices.Contains(s.hot, st.Chunk.Track) {
			s.hot = append(s.hot, st.Chunk.Track)
		}
	}
	s.prefetch = slices.DeleteFunc(plan.Chunks, func(st demand.Prefetch) bool { return s.spare.Touch(st.Chunk) })
	budget := prefetchShare * PrefetchSeconds * s.cfg.BackhaulRate
	for i := range s.prefetch {
		if budget <= 0 {
			s.prefetch[i].Worth = min(s.prefetch[i].Worth, idleWorth)
		}
		budget -= float64(s.prefetch[i].Size)
	}
	for _, p := range s.pulls {
		if p.stagedFor == prefetcher && !p.started {
			p.stagedUntil = 0
		}
	}
}

// pullPrefetch lets the next chunks to prefetch bid for the backhaul.
func (s *Scheduler) pullPrefetch() {
	if len(s.prefetch) == 0 || s.disk.shunned {
		return
	}
	waiting := 0
	for _, p := range s.pulls {
		if p.stagedFor == prefetcher && p.stagedWorth > 0 {
			waiting++
		}
	}
	for ; len(s.prefetch) > 0 && waiting < prefetchAtOnce; s.prefetch = s.prefetch[1:] {
		next := s.prefetch[0]
		if s.canPull(float64(next.Size)) != bidding.Admitted {
			return
		}
		if s.spare.Has(next.Chunk) || s.pull(next.Chunk) != nil {
			continue
		}
		p := s.newPull(next.Chunk, float64(next.Size))
		p.stagedFor, p.stagedUntil = prefetcher, math.Inf(1)
		p.stagedWorth = clampWorth(next.Worth)
		p.reuse = 0 // Its worth counts those tablets already.
		waiting++
	}
}

// Spare gives the spare chunks of a track.
func (s *Scheduler) Spare(track chunk.TrackID) chunk.Set { return s.spare.Of(track) }
