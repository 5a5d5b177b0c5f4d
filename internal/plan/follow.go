package plan

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"velmora.example/roadside.git/internal/parallel"
	"velmora.example/roadside.git/internal/placement"
)

const (
	// A title surges when it has surgeFactor times the share of viewing that was expected, and at least
	// leastSurge of it. Less is mostly chance, and no switch of the whole fleet would pay for it.
	surgeFactor, leastSurge = 4, 0.002
	// followPart of a backhaul is taken to be had for following, however little viewers leave of it,
	// since it goes before their staging.
	followPart = 0.3
)

func surges(watched, expected float64) bool {
	return watched >= leastSurge && watched > surgeFactor*expected
}

// Surging reports whether some title of a table is watched far more than its levels stand for.
func Surging(table *placement.Table, watching map[uint64]float64) bool {
	if len(watching) == 0 {
		return false
	}
	plays, all := map[uint64]float64{}, 0.0
	for _, e := range table.Entries() {
		if len(e.Spans) > 0 {
			value := math.Exp2(float64(e.Spans[0].Level)/levelsPerOctave) * float64(e.Bytes)
			plays[e.Title] += value
			all += value
		}
	}
	for title, watched := range watching {
		if plays[title] > 0 && surges(watched, plays[title]/all) {
			return true
		}
	}
	return false
}

// surged raises the plays of the titles that surge to their shares of viewing, and names those titles.
func surged(tracks []Track, plays []float64, watching map[uint64]float64) map[uint64]bool {
	expected := map[uint64]float64{}
	for i, t := range tracks {
		if watching[t.Title] > 0 {
			expected[t.Title] += plays[i]
		}
	}
	titles := map[uint64]bool{}
	for i, t := range tracks {
		if surges(watching[t.Title], expected[t.Title]) {
			titles[t.Title] = true
			plays[i] *= watching[t.Title] / expected[t.Title]
		}
	}
	if len(titles) > 0 {
		all := sum(plays)
		for i := range plays {
			plays[i] /= all
		}
	}
	return titles
}

// Follow gives the titles that surge the levels that a new plan would, and ranks no lane again. Their copies
// then come from the cut-offs in place. Each access point is asked for the most valuable that it can fetch
// in so many seconds, and gives up as many bytes of its least valuable. A repair brings the rest.
func Follow(in *Input, fleet Fleet, seconds float64) (*Result, error) {
	err := in.fits(fleet.Active)
	if err != nil {
		return nil, err
	}
	if fleet.Active == nil || fleet.Active.Table.InChain() {
		return &Result{}, nil
	}
	s := newModel(in).start(fleet)
	table, err := s.raised(s.now.Table)
	if err != nil || table.Digest() == s.now.Table.Digest() {
		return &Result{}, err
	}
	lanes := s.model.lanes(table)
	p := s.now.Clone()
	p.Table = table
	diff := placement.NewDiff(s.now.Table, table, s.track)
	incoming := parallel.Map(len(p.Shares), func(ap int) int64 {
		planned := s.now.Planned[ap]
		cuts := trimmedTo(lanes, planned.Cuts(), max(s.capacity[ap], held(s.lanes, planned)), ap)
		p.Planned[ap] = placement.NewShare(table, cuts, nil)
		if p.Unconfirmed[ap] {
			return 0
		}
		have := s.now.Shares[ap]
		want := placement.NewShare(table, raisedLike(have.Cuts(), planned, p.Planned[ap]), have.Gaps()).With(have.Singles())
		bytes, limit := diff.Bytes(have, want), min(s.linkRoom(ap), s.fetchable(ap, seconds))
		if bytes > limit {
			want, bytes = s.within(want, have, limit)
		}
		p.Shares[ap] = want
		return bytes
	})
	forgetOldTables(p)
	return &Result{Placement: p, Incoming: incoming, Links: 1, Bytes: sum(incoming)}, nil
}

func (s *start) fetchable(ap int, seconds float64) int64 {
	rate := followPart * s.in.APs[ap].Backhaul
	if ap < len(s.fleet.Idle) {
		rate = max(rate, float64(s.fleet.Idle[ap]))
	}
	if marked(s.fleet.Stuck, ap) {
		return 0
	}
	return int64(rate * seconds)
}

// raised gives the table with the surging titles at their new levels.
func (c *catalogue) raised(table *placement.Table) (*placement.Table, error) {
	fresh, err := c.table(table, inertia{})
	if err != nil {
		return nil, err
	}
	listed := map[uint64]bool{}
	entries := map[uint64]placement.Entry{}
	for _, e := range table.Entries() {
		listed[e.Title] = true
		entries[uint64(e.Track)] = e
	}
	for _, e := range fresh.Entries() {
		if c.demand.ladders.surging[e.Title] && listed[e.Title] {
			e.Spans = raisedSpans(table, &e)
			entries[uint64(e.Track)] = e
		}
	}
	byTrack := func(a, b placement.Entry) int { return cmp.Compare(a.Track, b.Track) }
	return placement.NewTable(table.Layers(), slices.SortedFunc(maps.Values(entries), byTrack))
}

// raisedSpans gives a new entry's spans as far as the table has bands for them, and no level lower than there.
func raisedSpans(table *placement.Table, e *placement.Entry) []placement.Span {
	var old []placement.Span
	if table.Entry(e.Track) != nil {
		old = table.Entry(e.Track).Spans
	}
	if len(e.Spans) == 0 || len(old) > 0 && old[0].Rung != e.Spans[0].Rung {
		return old
	}
	bands := 0
	for _, b := range table.Layers()[0] {
		if b.Rung == e.Spans[0].Rung {
			bands++
		}
	}
	spans := slices.Clone(e.Spans[:min(len(e.Spans), bands)])
	for band := range spans {
		spans[band].Level = max(spans[band].Level, levelOf(old, band))
	}
	return spans
}

// trimmedTo raises the cut-offs of late lanes, each in turn by one level, until they select at most so
// many bytes. Access points begin at different lanes, so no chunk loses many copies.
func trimmedTo(lanes []lane, cuts []placement.Cut, most int64, ap int) []placement.Cut {
	const stride, rounds = 7919, levelsPerOctave
	cuts = slices.Clone(cuts)
	excess := -most
	for _, c := range cuts {
		excess += lanes[c.Lane()].bytes[c.Level()]
	}
	for turn := 0; excess > 0 && turn < rounds*len(cuts); turn++ {
		c := &cuts[(ap+turn)*stride%len(cuts)]
		l := &lanes[c.Lane()]
		if !l.early && c.Level() < levels-1 {
			excess -= l.bytes[c.Level()] - l.bytes[c.Level()+1]
			*c = placement.NewCut(c.Lane(), c.Level()+1)
		}
	}
	return cuts
}

// raisedLike raises the cut-offs that were as planned with the plan. Those that a repair has moved stay.
func raisedLike(cuts []placement.Cut, was, is *placement.Share) []placement.Cut {
	cuts = slices.Clone(cuts)
	for i, c := range cuts {
		before, _ := was.CutOff(c.Lane())
		after, _ := is.CutOff(c.Lane())
		if before > 0 && c.Level() >= before {
			cuts[i] = placement.NewCut(c.Lane(), max(after, c.Level()))
		}
	}
	return cuts
}
