package fetch

import (
	"slices"

	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/flow"
)

// stager hands the relays that the access point in range won't get to over to those next on the road.
type stager struct {
	*shared
	staged []stagedChunk
	// done is set once it has staged from this access point.
	done bool
}

// A stagedChunk has been asked for at an access point ahead.
type stagedChunk struct {
	Part
	ap    int32
	until float64
}

func (s *stager) answered(answer bidding.Staged) {
	s.unstage(func(c stagedChunk) bool { return c.ap == answer.AP && !slices.Contains(answer.Accepted, c.Index) })
}

// forget drops what was staged here, where the offer now speaks, or off the route, or in another rung than is planned.
func (s *stager) forget(now float64) {
	s.unstage(func(c stagedChunk) bool {
		return c.ap == s.Trip.ap || c.until < now || s.Buffer.Has(c.Part) || c.Part != s.plan.Part(c.Index)
	})
}

func (s *stager) unstage(which func(stagedChunk) bool) {
	s.staged = slices.DeleteFunc(s.staged, func(c stagedChunk) bool {
		gone := which(c)
		if gone {
			s.Awaited.Remove(c.Index)
		}
		return gone
	})
}

// stage stages once in a contact, as soon as the way ahead is known.
func (s *stager) stage(now float64) {
	if s.done || s.doubted || len(s.Outlook.likely) == 0 {
		return
	}
	s.done = true
	open := slices.DeleteFunc(slices.Clone(s.plan.Relays), func(c choice) bool {
		return s.Awaited.Has(c.index) || s.desk.asked.Has(c.index) || c.part() != s.plan.Part(c.index)
	})
	if len(open) == 0 {
		return
	}
	level := flow.Level(float64(open[open.best()].bid))
	here := float64(s.supplyHere(now)[backhauls][level]) * (s.Leave(now) - now)
	for len(open) > 0 && here >= s.Ladder[open[0].rung].Size/2 {
		here -= s.Ladder[open.remove(open.best()).rung].Size
	}
	arrive, likely := s.Trip.entered, 1.0
	for n, turn := range s.Outlook.likely {
		arrive += float64(turn.Hop) * s.Trip.lately
		likely *= min(float64(turn.Chance), 1)
		if n >= stageHops || len(open) == 0 || likely < stageLikely || turn.To == s.Trip.ap {
			return
		}
		asked := slices.ContainsFunc(s.staged, func(c stagedChunk) bool { return c.ap == turn.To })
		if !asked && s.Outlook.stagesAt(turn.To) {
			s.stageAt(now, turn.To, arrive, likely, &open)
		}
	}
}

func (s *stager) stageAt(now float64, ap int32, arrive, likely float64, open *Choices) {
	st := bidding.Staging{AP: ap, Arrive: float32(arrive - now)}
	until := now + 1.5*(arrive-now)
	first := s.Clock.DueAfter(until + s.behind() + rescueLead) // so that it can still be relayed if the staging fails
	var others Choices                                         // A staging is for one track: that of its best chunk.
	for size := 0.0; len(*open) > 0 && size < stageWants && len(st.Wants) < bidding.MostStaged; {
		best := open.remove(open.best())
		rung := &s.Ladder[best.rung]
		switch {
		case best.index < first:
		case len(st.Wants) > 0 && rung.Track.ID != st.Track:
			others = append(others, best)
		default:
			st.Track, size = rung.Track.ID, size+rung.Size
			st.Wants = append(st.Wants, bidding.Want{Index: best.index, Worth: best.bid * float32(likely*stageBid)})
			s.Awaited.Add(best.index)
			s.staged = append(s.staged, stagedChunk{best.part(), ap, until})
		}
	}
	*open = append(*open, others...)
	if len(st.Wants) == 0 {
		return
	}
	s.desk.pending.Stagings = append(s.desk.pending.Stagings, st)
	for i, c := range s.plan.Relays {
		if c.part() == s.plan.Part(c.index) && slices.ContainsFunc(st.Wants, func(w bidding.Want) bool { return w.Index == c.index }) {
			s.plan.Relays[i].bid *= stageDoubt
		}
	}
}
