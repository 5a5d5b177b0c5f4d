package drill

import (
	"fmt"
	"io"

	"velmora.example/roadside.git/internal/lab/screen"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/sim/score"
)

// Agreement sets what real browsers showed beside the score of the same views, over the whole run.
type Agreement struct {
	Views int `json:"views"`
	// ShownChunks counts those that were on a screen, and OtherRungs those of them that the log has in another rung, or not at all.
	ShownChunks int     `json:"shown_chunks"`
	OtherRungs  int     `json:"other_rungs"`
	Shown       Viewers `json:"shown"`
	Scored      Viewers `json:"scored"`
}

// Viewers has the figures of some views. The start waits are of those that began both on the screen and in the score.
type Viewers struct {
	ViewingLoss   float64 `json:"viewing_loss"`
	ReducedShare  float64 `json:"reduced_share"`
	StallShare    float64 `json:"stall_share"`
	PlayedS       float64 `json:"played_s"`
	StartWaitP50S float64 `json:"start_wait_p50_s"`
	StartWaitMaxS float64 `json:"start_wait_max_s"`
}

// WriteSummary prints both sets of figures.
func (a *Agreement) WriteSummary(w io.Writer) error {
	const line = "  %-7s viewing loss %.4f, reduced %.1f%%, stalled %.3f%%, start %.1f s at the median and %.1f s at most\n"
	describe := func(name string, v Viewers) string {
		return fmt.Sprintf(line, name, v.ViewingLoss, 100*v.ReducedShare, 100*v.StallShare, v.StartWaitP50S, v.StartWaitMaxS)
	}
	_, err := fmt.Fprintf(w, "browsers: %d views showed %d chunks, %d of them not in the logged rung\n%s%s",
		a.Views, a.ShownChunks, a.OtherRungs, describe("shown", a.Shown), describe("scored", a.Scored))
	return err
}

// viewingOf counts what a screen showed as the score does.
func viewingOf(s screen.Shown, physics *scenario.Physics) score.Viewing {
	waited := max(s.Start-physics.StartupS, 0)
	return score.Viewing{
		StartWait: s.Start, Waited: waited, Stalled: s.Stalled, Played: s.Played, Reduced: s.Reduced,
		Lost: s.Lost + (waited+s.Stalled)*physics.ChunkS,
	}
}

// agreement gives nil for a drill without browsers. The players must have been fed.
func (j *judge) agreement() *Agreement {
	if len(j.shown) == 0 {
		return nil
	}
	handed := map[int32][]int{}
	for _, a := range j.arrivals {
		handed[a.View] = append(handed[a.View], a.Rung)
	}
	a := &Agreement{Views: len(j.shown)}
	var shown, scored viewings
	for _, s := range j.shown {
		own := j.scorer.Player(s.View).Viewing(j.city.ScoreToS)
		began := s.Played > 0 && own.StartWait < score.NeverStarted
		shown.add(s.Viewing, began)
		scored.add(own, began)
		for index, rung := range s.Rungs {
			n := int(index - j.live.Views[s.View].First)
			a.ShownChunks++
			if n < 0 || n >= len(handed[s.View]) || handed[s.View][n] != rung {
				a.OtherRungs++
			}
		}
	}
	a.Shown, a.Scored = shown.figures(), scored.figures()
	return a
}

// viewings is a sum of views.
type viewings struct {
	score.Viewing
	starts []float64
}

func (v *viewings) add(one score.Viewing, began bool) {
	v.Waited += one.Waited
	v.Stalled += one.Stalled
	v.Played += one.Played
	v.Reduced += one.Reduced
	v.Lost += one.Lost
	if began {
		v.starts = append(v.starts, one.StartWait)
	}
}

func (v *viewings) figures() Viewers {
	played := max(v.Played, 1)
	return Viewers{
		ViewingLoss: v.Lost / (played + v.Stalled + v.Waited), ReducedShare: v.Reduced / played,
		StallShare: v.Stalled / (played + v.Stalled), PlayedS: v.Played,
		StartWaitP50S: score.Quantile(v.starts, 0.5), StartWaitMaxS: score.Quantile(v.starts, 1),
	}
}
