package ap

import (
	"net/http"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/model/bidding"
)

// refuseIdle answers a request for a tablet's stock that the links have no time for, and reports whether it did.
// Most are such, so the origin is not asked about their titles. The verdict is the same whether or not one is open.
func (sr *sender) refuseIdle(w http.ResponseWriter, r bidding.Request) bool {
	if !r.Idle {
		return false
	}
	stored := sr.store.Size(r.Chunk) > 0
	sr.mu.Lock()
	verdict := sr.scheduler.IdleVerdict(sr.now(), stored)
	sr.mu.Unlock()
	if verdict == bidding.Admitted {
		return false
	}
	if verdict == bidding.BackhaulBusy {
		verdict = bidding.NotHeld
	}
	apapi.Refuse(w, verdict)
	return true
}

// noteOutcome counts a request for the operator's figures, unless no passenger waits for it.
func (sr *sender) noteOutcome(s *send, verdict bidding.Verdict) {
	if !s.Request.Idle {
		sr.service.noteOutcome(verdict)
	}
}

func (sr *sender) noteWithdrawn(s *send, why string) {
	if !s.Request.Idle {
		sr.metrics.withdrawn.WithLabelValues(why).Inc()
	}
}
