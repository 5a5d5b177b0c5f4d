package serve

import (
	"math"
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/demand"
)

// stockist stands for the tablets that have yet to come. What is stocked is staged for it.
const stockist bidding.Tablet = math.MaxUint64

// StockSeconds is the time between calls of SetStock.
const StockSeconds = 30

const (
	// stockAtOnce is how many chunks of stock wait for the backhaul. The second keeps it from idling.
	stockAtOnce = 2
	// Stock bids its worth for at most stockShare of the backhaul, since viewers lose ever more with each
	// further part. For the rest it bids idleWorth, which is less than any chunk that is needed.
	stockShare = 0.5
	idleWorth  = 0.1
)

// SetStock takes over a Stocking in place of the last. Its chunks that are spare count as used now, so they
// stay for as long as they are listed. The others are pulled in turn.
func (s *Scheduler) SetStock(stocking demand.Stocking) {
	s.meter.load.StockDepth, s.reuse = stocking.Depth, stocking.Reuse
	s.hot = s.hot[:0]
	for _, st := range stocking.Chunks {
		if !slices.Contains(s.hot, st.Chunk.Track) {
			s.hot = append(s.hot, st.Chunk.Track)
		}
	}
	s.stock = slices.DeleteFunc(stocking.Chunks, func(st demand.Stock) bool { return s.spare.Touch(st.Chunk) })
	budget := stockShare * StockSeconds * s.cfg.BackhaulRate
	for i := range s.stock {
		if budget <= 0 {
			s.stock[i].Worth = min(s.stock[i].Worth, idleWorth)
		}
		budget -= float64(s.stock[i].Size)
	}
	for _, p := range s.pulls {
		if p.stagedFor == stockist && !p.started {
			p.stagedUntil = 0
		}
	}
}

// pullStock lets the next chunks of the stock bid for the backhaul.
func (s *Scheduler) pullStock() {
	if len(s.stock) == 0 || s.disk.shunned {
		return
	}
	waiting := 0
	for _, p := range s.pulls {
		if p.stagedFor == stockist && p.stagedWorth > 0 {
			waiting++
		}
	}
	for ; len(s.stock) > 0 && waiting < stockAtOnce; s.stock = s.stock[1:] {
		next := s.stock[0]
		if s.canPull(float64(next.Size)) != bidding.Admitted {
			return
		}
		if s.spare.Has(next.Chunk) || s.pull(next.Chunk) != nil {
			continue
		}
		p := s.newPull(next.Chunk, float64(next.Size))
		p.stagedFor, p.stagedUntil = stockist, math.Inf(1)
		p.stagedWorth = clampWorth(next.Worth)
		p.reuse = 0 // Its worth counts those tablets already.
		waiting++
	}
}

// Spare gives the spare chunks of a track.
func (s *Scheduler) Spare(track chunk.TrackID) chunk.Set { return s.spare.Of(track) }
