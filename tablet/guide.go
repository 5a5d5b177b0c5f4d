package tablet

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"time"

	"velmora.example/roadside.git/internal/model/guide"
	"velmora.example/roadside.git/internal/model/placement"
)

const (
	// guideWithin is a little more than an access point waits for the origin.
	guideWithin = 1500 * time.Millisecond
	// mostProofs is those of several answers. A city's take 450 bytes each.
	mostProofs = 16 * guide.MaxProofs
)

// askGuide asks the origin, through the access point in range, about the road ahead. Nothing waits for
// the answer but the view's plan, and that only briefly.
func (s *loader) askGuide(question *guide.Ask) {
	eng, ask := s.view.engine, question.Clone()
	r := eng.radio
	ask.Seed = rand.Uint64() // The view's own counts up, which would tell its questions from all others.
	s.asked = ask
	eng.spawn(func() {
		ctx, cancel := context.WithTimeout(r.Ctx, guideWithin)
		defer cancel()
		answer, err := forward(ctx, r, r.Client.Guide, ask)
		if err != nil {
			slog.Debug("no guide", "error", err)
		}

		eng.mu.Lock()
		defer eng.mu.Unlock()
		if answer != nil && !answer.Number.Less(eng.placement.number()) {
			if answer.Number != eng.visitor.proofs.number {
				slog.Debug("forecasting from a new placement", "number", answer.Number)
			}
			eng.visitor.proofs.take(answer)
		}
		if eng.radio == r && s.asked == ask && !s.stopped {
			s.fetch.Guided(answer)
			s.step()
		}
	})
}

// proofs let access points that have missed the news switch to a placement. Each checks its own.
type proofs struct {
	number placement.Number
	byAP   map[int32]placement.Proof
}

func (p *proofs) take(answer *guide.Answer) {
	if p.byAP == nil || p.number != answer.Number || len(p.byAP) >= mostProofs {
		*p = proofs{number: answer.Number, byAP: map[int32]placement.Proof{}}
	}
	for _, proof := range answer.Proofs[:min(len(answer.Proofs), guide.MaxProofs)] {
		// A longer one would make the hello too large, and the next access point refuse it.
		if len(proof.Path) <= placement.LongestProof {
			p.byAP[proof.AP] = proof.Path
		}
	}
}

// of gives an access point's proof for a placement, or nil.
func (p *proofs) of(ap int32, number placement.Number) placement.Proof {
	if p.number != number {
		return nil
	}
	return p.byAP[ap]
}
