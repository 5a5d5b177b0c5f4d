package score

import (
	"cmp"
	"iter"
	"maps"
	"math"
	"slices"
	"strconv"

	"velmora.example/roadside.git/internal/base/ranking"
	"velmora.example/roadside.git/internal/scenario"
)

// popularityTiers end at these shares of the titles, most viewed first.
var popularityTiers = []struct {
	name string
	upTo float64
}{{"top_1%", 0.01}, {"1-5%", 0.05}, {"5-20%", 0.2}, {"20-50%", 0.5}, {"50-100%", 1}}

// A tally counts scored chunks and seconds in the window.
type tally struct {
	scored, late, missed int64
	seen
}

func (t *tally) add(o tally) {
	t.scored += o.scored
	t.late += o.late
	t.missed += o.missed
	t.waited += o.waited
	t.stalled += o.stalled
	t.played += o.played
	t.reduced += o.reduced
	t.lastResort += o.lastResort
	t.lost += o.lost
}

func (t *tally) shares() Shares {
	return Shares{
		ScoredChunks:       t.scored,
		LateShare:          ratio(float64(t.late), float64(t.scored)),
		PlacementMissShare: ratio(float64(t.missed), float64(t.scored)),
		StallShare:         ratio(t.stalled, t.stalled+t.played),
		ReducedShare:       ratio(t.reduced, t.played),
		LastResortShare:    ratio(t.lastResort, t.played),
		ViewingLoss:        ratio(t.lost, t.waited+t.stalled+t.played),
	}
}

// A breakdown tallies the run by everything that Result reports.
type breakdown struct {
	*Scorer
	due                       int64 // chunks with a nominal deadline before the window's end
	all                       tally
	views, minutes, districts []tally
	tiers, aps                []tally
	routeKnown, resumed, dark [2]tally
	lines                     map[string]tally
	// uncovered has the vehicles that meet no access point, and so are in none of aps or districts.
	uncovered tally
	// surprises marks the titles that nobody forecast.
	surprises       []bool
	surpriseMinutes []tally
}

func (s *Scorer) newBreakdown() *breakdown {
	b := &breakdown{
		Scorer: s, views: make([]tally, len(s.players)), districts: make([]tally, len(s.city.Districts)),
		minutes: make([]tally, int(math.Ceil(s.city.ScoreToS/60))), tiers: make([]tally, len(popularityTiers)),
		aps: make([]tally, len(s.city.APs)), lines: map[string]tally{},
	}
	b.surprises, b.surpriseMinutes = Surprises(s.city, s.live), make([]tally, len(b.minutes))
	return b
}

// breakDown tallies the views that are left, and sorts all into their groups. It can be called only once.
func (s *Scorer) breakDown() *breakdown {
	b := s.tallied
	for _, view := range s.open {
		b.views[view] = b.tallyView(view)
	}
	for view := s.next; view < len(s.players); view++ {
		b.views[view] = b.tallyView(view)
	}
	tiers, outages := s.titleTiers(), darkSpans(s.Outages)
	for i := range s.live.Views {
		v := &s.live.Views[i]
		vehicle := &s.live.Vehicles[v.Vehicle]
		t := b.views[i]
		b.all.add(t)
		line := b.lines[vehicle.Line]
		line.add(t)
		b.lines[vehicle.Line] = line
		b.tiers[tiers[v.Title]].add(t)
		b.routeKnown[bit(vehicle.RouteKnown)].add(t)
		b.resumed[bit(v.First > 0)].add(t)
		b.dark[bit(crossesDark(vehicle, span{v.Start, s.deadline(v, v.Chunks)}, outages))].add(t)
	}
	return b
}

// tallyView adds a view to the minutes and districts, and gives its own tally.
func (b *breakdown) tallyView(view int) (sum tally) {
	v, player, window := &b.live.Views[view], &b.players[view], b.window()
	whole := float32(float64(b.city.ChunkBytes) * 0.9999)
	surprise := b.surprises[v.Title]
	n := int32(0)
	for ap, stay := range b.stays(&b.live.Vehicles[v.Vehicle]) {
		if stay.to <= v.Start {
			continue
		}
		var here tally
		stay.to = min(stay.to, window.to)
		for ; n < v.Chunks && b.deadline(v, n) < stay.to; n++ {
			b.due++
			if at := b.deadline(v, n); at >= window.from {
				var a arrival
				if b.onTime[view] != nil {
					a = b.onTime[view][n]
				}
				one := tally{scored: 1, late: int64(bit(a.wifi < whole)), missed: int64(bit(a.placed < whole))}
				here.add(one)
				b.minutes[int(at/60)].add(one)
				if surprise {
					b.surpriseMinutes[int(at/60)].add(one)
				}
			}
		}
		here.seen = player.seenIn(span{max(stay.from, window.from), stay.to})
		if ap == noAP {
			b.uncovered.add(here)
		} else {
			b.aps[ap].add(here)
			b.districts[b.city.APs[ap].District].add(here)
		}
		sum.add(here)
	}
	for m := int(max(v.Start, window.from, 0) / 60); m < len(b.minutes) && float64(m)*60 < player.End(); m++ {
		minute := span{max(float64(m)*60, window.from), min(float64(m+1)*60, window.to)}
		played := tally{seen: player.seenIn(minute)}
		b.minutes[m].add(played)
		if surprise {
			b.surpriseMinutes[m].add(played)
		}
	}
	return sum
}

const noAP = -1

// stays yields the access points that a vehicle last entered, in order, with spans that cover all time. It yields noAP if there is none.
func (s *Scorer) stays(v *scenario.Vehicle) iter.Seq2[int32, span] {
	return func(yield func(int32, span) bool) {
		ap, from := int32(noAP), math.Inf(-1)
		for i, c := range v.Contacts {
			if i > 0 && c.AP != ap {
				if !yield(ap, span{from, float64(c.Enter)}) {
					return
				}
				from = float64(c.Enter)
			}
			ap = c.AP
		}
		yield(ap, span{from, math.Inf(1)})
	}
}

// titleTiers gives each title's index in popularityTiers.
func (s *Scorer) titleTiers() []int {
	views := make([]int, len(s.city.Titles))
	for _, v := range s.live.Views {
		views[v.Title]++
	}
	ranked := ranking.Of(views)
	tiers, tier := make([]int, len(ranked)), 0
	for rank, title := range ranked {
		for float64(rank) >= popularityTiers[tier].upTo*float64(len(ranked)) {
			tier++
		}
		tiers[title] = tier
	}
	return tiers
}

// darkSpans gives the times at which each access point had no power.
func darkSpans(events []scenario.Event) map[int32][]span {
	dark := map[int32][]span{}
	for _, e := range events {
		spans := dark[e.Target]
		down := len(spans) > 0 && math.IsInf(spans[len(spans)-1].to, 1)
		if e.Kind == scenario.APDown && !down {
			dark[e.Target] = append(spans, span{e.At, math.Inf(1)})
		} else if down && (e.Kind == scenario.APUp || e.Kind == scenario.APWiped) {
			spans[len(spans)-1].to = e.At
		}
	}
	return dark
}

func crossesDark(v *scenario.Vehicle, during span, dark map[int32][]span) bool {
	return len(dark) > 0 && slices.ContainsFunc(v.Contacts, func(c scenario.Contact) bool {
		met := span{max(float64(c.Enter), during.from), min(float64(c.Leave), during.to)}
		return slices.ContainsFunc(dark[c.AP], func(s span) bool { return s.overlap(met) > 0 })
	})
}

func (b *breakdown) report(r *Result) {
	r.Shares = b.all.shares()
	r.ByMinute = groups(b.minutes, strconv.Itoa)
	r.SurprisesByMinute = groups(b.surpriseMinutes, strconv.Itoa)
	r.ByDistrict = groups(b.districts, func(i int) string { return b.city.Districts[i] })
	slices.SortFunc(r.ByDistrict, func(a, b Group) int { return cmp.Compare(a.Name, b.Name) })
	r.Uncovered = b.uncovered.shares()
	for i := range b.aps {
		r.ByAP = append(r.ByAP, b.aps[i].shares())
	}
	r.ByPopularity = groups(b.tiers, func(i int) string { return popularityTiers[i].name })
	r.ByRouteKnown = groups(b.routeKnown[:], strconv.Itoa)
	r.ByResumed = groups(b.resumed[:], func(i int) string { return []string{"from_start", "resumed"}[i] })
	r.ByDarkArea = groups(b.dark[:], func(i int) string { return []string{"outside", "crossing"}[i] })
	if len(r.ByDistrict) > 0 {
		r.WorstDistrict = slices.MaxFunc(r.ByDistrict, func(a, b Group) int { return cmp.Compare(a.StallShare, b.StallShare) })
	}
	worst, count := worstViews(b.views)
	r.WorstViews, r.WorstViewsStallS = worst.shares(), ratio(worst.stalled, float64(count))
}

// ByLine gives the shares of the vehicles that name a line. Call Result first.
func (s *Scorer) ByLine() (lines []Group) {
	for _, name := range slices.Sorted(maps.Keys(s.tallied.lines)) {
		line := s.tallied.lines[name]
		if name != "" && line.scored > 0 {
			lines = append(lines, Group{name, line.shares()})
		}
	}
	return lines
}

// groups names the tallies, and leaves out those with nothing in the window.
func groups(tallies []tally, name func(int) string) []Group {
	out := []Group{}
	for i := range tallies {
		if t := &tallies[i]; *t != (tally{}) {
			out = append(out, Group{name(i), t.shares()})
		}
	}
	return out
}

func bit(b bool) int {
	if b {
		return 1
	}
	return 0
}
