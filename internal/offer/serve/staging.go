package serve

import (
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/flow"
)

const (
	// longestStaging bounds how early a tablet may ask, in seconds.
	longestStaging = 300
)

// Stage answers a Staging for a track, of which the access point may offer the placed chunks.
// It accepts a chunk if the pulls that outbid it leave time for it before the tablet arrives.
func (s *Scheduler) Stage(now float64, tablet bidding.Tablet, st bidding.Staging, track *chunk.Track, placed chunk.Set) bidding.Staged {
	answer := bidding.Staged{AP: st.AP}
	if !finite(st.Arrive) || st.Arrive > longestStaging || s.disk.shunned {
		return answer
	}
	load, mine := s.Load(now), 0
	// Later pulls push a chunk out of a small spare space before the tablet comes for it.
	if s.meter.pullRate*float64(st.Arrive) > spareLasts*float64(s.cfg.SpareRoom) {
		return answer
	}
	for _, p := range s.pulls {
		if p.stagedWorth > 0 && p.stagedFor == tablet {
			mine++
		}
	}
	for _, w := range st.Wants[:min(len(st.Wants), bidding.MostStaged)] {
		if w.Index < 0 || w.Index >= track.Count || !finite(w.Worth) {
			continue
		}
		id, size, worth := chunk.ID{Track: track.ID, Index: w.Index}, float64(track.Size(w.Index)), clampWorth(w.Worth)
		if !placed.Has(w.Index) && !s.spare.Touch(id) {
			if mine >= bidding.MostStaged || s.canPull(size) != bidding.Admitted || size+s.outbid(worth) > s.stagingRoom(load, worth)*float64(st.Arrive) {
				continue
			}
			p := s.pull(id)
			if p == nil {
				p = s.newPull(id, size)
			}
			p.stagedFor, p.stagedWorth, p.stagedUntil = tablet, max(worth, p.stagedWorth), max(now+1.5*float64(st.Arrive), p.stagedUntil)
			mine++
		}
		answer.Accepted = append(answer.Accepted, w.Index)
	}
	return answer
}

// outbid sums the bytes of the pulls that go before one of the given worth.
func (s *Scheduler) outbid(worth float64) (bytes float64) {
	for _, p := range s.pulls {
		if p.worth+p.stagedWorth >= worth/2 {
			bytes += p.left
		}
	}
	return bytes
}

// stagingRoom is the backhaul rate that later bids are likely to leave for one of the given worth.
func (s *Scheduler) stagingRoom(load flow.Load, worth float64) float64 {
	if s.fill == UrgentFill && worth < repairWorth {
		return 0
	}
	return s.viewerRate() * worth / (worth + float64(load.Price))
}

// unstage ends the staging for a tablet that has arrived, but for a pull that is under way.
func (s *Scheduler) unstage(tablet bidding.Tablet, track chunk.TrackID) {
	for _, p := range s.pulls {
		if p.stagedFor == tablet && p.chunk.Track == track && !p.started {
			p.stagedUntil = 0
		}
	}
}

func (s *Scheduler) expireStaging(now float64) {
	for i := len(s.pulls) - 1; i >= 0; i-- {
		if p := s.pulls[i]; p.stagedWorth > 0 && (p.stagedUntil <= now || s.cfg.BackhaulRate <= 0 || s.crowdedOut(p)) {
			p.stagedWorth = 0
			s.rebid(p)
		}
	}
}
