package fetch

import (
	"slices"

	"velmora.example/roadside.git/internal/flow"
	"velmora.example/roadside.git/internal/serve"
)

// A stagedChunk has been asked for at an access point ahead.
type stagedChunk struct {
	index, ap int32
	until     float64
}

// Staged reports the answer to a Staging.
func (v *View) Staged(answer serve.Staged) {
	v.unstage(func(s stagedChunk) bool { return s.ap == answer.AP && !slices.Contains(answer.Accepted, s.index) })
}

func (v *View) isStaged(index int32) bool { return v.stagedSet.Has(index) }

func (v *View) unstage(which func(stagedChunk) bool) {
	v.staged = slices.DeleteFunc(v.staged, func(s stagedChunk) bool {
		gone := which(s)
		if gone {
			v.stagedSet.Remove(s.index)
		}
		return gone
	})
}

// forgetStaged drops what was staged here, where the offer now speaks, or off the route.
func (v *View) forgetStaged(now float64) {
	v.unstage(func(s stagedChunk) bool { return s.ap == v.trip.ap || s.until < now || v.has(v.plannedPart(s.index)) })
}

// stageOnce stages once in a contact, as soon as the way ahead is known.
func (v *View) stageOnce(now float64) {
	if !v.contact.staged && len(v.outlook.likely) > 0 {
		v.contact.staged = true
		v.stage(now)
	}
}

// stage hands the relays that this access point won't get to over to those next on the road.
func (v *View) stage(now float64) {
	c := &v.contact
	if len(c.relays) == 0 {
		return
	}
	v.stageOpening(now)
	open := slices.DeleteFunc(slices.Clone(c.relays), func(one choice) bool { return v.isStaged(one.index) || v.asked.Has(one.index) })
	here := v.supplyAt(&c.load).relay[flow.Levels-1]
	for left := float64(here) * (c.leave - now); len(open) > 0 && left >= v.rungs[open[0].rung].size/2; {
		left -= v.rungs[open.pop().rung].size
	}
	arrive, likely := v.trip.entered, 1.0
	for n, turn := range v.outlook.likely {
		arrive += float64(turn.Hop) * v.trip.lately
		likely *= min(float64(turn.Chance), 1)
		if n >= int(stageHops) || len(open) == 0 || likely < stageLikely || arrive > now+stageWithin || turn.To == v.trip.ap {
			return
		}
		asked := slices.ContainsFunc(v.staged, func(s stagedChunk) bool { return s.ap == turn.To })
		if !asked && !v.outlook.isDark(turn.To) {
			v.stageAt(now, turn.To, arrive, likely, &open)
		}
	}
}

// stageOpening has the next access point pull the view's first chunk too, if this one may be gone
// before it has relayed it.
func (v *View) stageOpening(now float64) {
	c, p := &v.contact, v.plannedPart(v.first)
	if v.playable.Has(v.first) || v.next != v.first || c.has(p) || c.leave > now+openingStay {
		return
	}
	turn := v.outlook.likely[0]
	if turn.To != v.trip.ap {
		arrive := max(v.trip.entered+float64(turn.Hop)*v.trip.lately-now, v.track.Seconds)
		v.pending.Stagings = append(v.pending.Stagings, serve.Staging{
			AP: turn.To, Track: v.rungs[p.Rung].track.ID, Arrive: float32(2 * arrive), Wants: []serve.Want{{Index: v.first, Worth: 1}},
		})
	}
}

func (v *View) stageAt(now float64, ap int32, arrive, likely float64, open *choices) {
	st := serve.Staging{AP: ap, Arrive: float32(arrive - now)}
	first := v.firstAfter(arrive + stageMargin + stageSlack*(arrive-now))
	var others choices // A staging is for one track: that of its best chunk.
	for bytes := 0.0; len(*open) > 0 && bytes < stageWants && len(st.Wants) < serve.MostStaged; {
		best := open.pop()
		r := &v.rungs[best.rung]
		switch {
		case best.index < first:
		case len(st.Wants) > 0 && r.track.ID != st.Track:
			others = append(others, best)
		default:
			st.Track, bytes = r.track.ID, bytes+r.size
			st.Wants = append(st.Wants, serve.Want{Index: best.index, Worth: best.worth * float32(likely*stageBid)})
			v.stagedSet.Add(best.index)
			v.staged = append(v.staged, stagedChunk{best.index, ap, now + 1.5*(arrive-now)})
		}
	}
	*open = append(*open, others...)
	if len(st.Wants) == 0 {
		return
	}
	v.pending.Stagings = append(v.pending.Stagings, st)
	for i := range v.contact.relays {
		if one := &v.contact.relays[i]; slices.ContainsFunc(st.Wants, func(w serve.Want) bool { return w.Index == one.index }) {
			one.worth *= float32(stageDoubt)
		}
	}
}
