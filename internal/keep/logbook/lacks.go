package logbook

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/fleetapi"
)

// A Lack is something that a leader knows the history not to have, though a file may cover that time.
type Lack struct {
	// Of is one of the three below. An empty name stands for any.
	Of                  string
	Site, Vehicle, Line string
	fleetapi.Period
}

// What may be lacking. These words are stored.
const (
	OfReports = "reports" // tablets' incidents and sums
	OfSums    = "sums"    // only their sums
	OfServed  = "served"  // a site's bytes
)

const (
	// sameLack is the longest break within one.
	sameLack = time.Minute
	// mostNamed is how many gaps of single sites and vehicles an answer tells apart. More are joined, and lose their names.
	mostNamed = 1000
)

// AddLack takes one of any time.
func (b *Batch) AddLack(l Lack) {
	from, to := l.From.UnixMilli(), l.To.UnixMilli()
	l.Period = fleetapi.Period{}
	froms, tos := b.lacks.numbers[lackFrom], b.lacks.numbers[lackTo]
	if row, isKnown := b.lastLacks[l]; isKnown && from <= tos[row]+sameLack.Milliseconds() && to >= froms[row]-sameLack.Milliseconds() {
		froms[row], tos[row] = min(froms[row], from), max(tos[row], to)
		return
	}
	b.lastLacks[l] = b.lacks.rows()
	b.lacks.add([]string{l.Of, l.Site, l.Vehicle, l.Line}, []int64{from, to})
}

// AddSilence takes the time from a site's last counter to the batch's end. If a gap follows, nobody can count those bytes.
func (b *Batch) AddSilence(site string, p fleetapi.Period) {
	b.silences.add([]string{site, ""}, []int64{p.From.UnixMilli(), p.To.UnixMilli(), 1})
}

// addSilences adds those that a gap has followed.
func (q *question) addSilences(ctx context.Context, lacking map[gapsOf]cover) error {
	isBeforeAGap := map[int64]bool{}
	for _, s := range q.recorded[:max(len(q.recorded)-1, 0)] {
		isBeforeAGap[s.To] = true
	}
	var mu sync.Mutex
	return q.read(ctx, reading{
		table: func(*file) (*table, string) { return silenceTable, q.Site }, since: func() int64 { return q.from }, until: q.to,
		visit: func(r *shardReader) error {
			sites, froms, tos := r.text(outageSite), r.number(outageFrom), r.number(outageTo)
			mu.Lock()
			defer mu.Unlock()
			for row, to := range tos {
				if s := (span{From: max(froms[row], q.from), To: min(to, q.to)}); isBeforeAGap[to] && s.From < s.To && matches(q.Site, string(sites.at(row))) {
					of := gapsOf{site: string(sites.at(row))}
					lacking[of] = append(lacking[of], s)
				}
			}
			return nil
		},
	})
}

// A gapsOf is a site, a vehicle, or with neither the fleet.
type gapsOf struct{ site, vehicle string }

// withLacks adds to the gaps between files what the files say that they lack, of some kinds, and as far as the question is about it.
func (q *question) withLacks(ctx context.Context, between []fleetapi.Gap, kinds []string) ([]fleetapi.Gap, error) {
	var mu sync.Mutex
	lacking := map[gapsOf]cover{}
	isWithinAGap := func(s span) bool {
		return slices.ContainsFunc(between, func(g fleetapi.Gap) bool { return g.From.UnixMilli() <= s.From && s.To <= g.To.UnixMilli() })
	}
	mayBe := func(wanted, name string) bool { return name == "" || matches(wanted, name) }
	err := q.read(ctx, reading{
		table: func(*file) (*table, string) { return lackTable, "" }, since: func() int64 { return q.from }, until: q.to,
		visit: func(r *shardReader) error {
			rows := lackTable.newBlock()
			r.copyTo(rows)
			mu.Lock()
			defer mu.Unlock()
			for row, kind := range rows.texts[lackOf] {
				of := gapsOf{rows.texts[lackSite][row], rows.texts[lackVehicle][row]}
				s := span{From: max(rows.numbers[lackFrom][row], q.from), To: min(rows.numbers[lackTo][row], q.to)}
				isAsked := slices.Contains(kinds, kind) && mayBe(q.Site, of.site) && mayBe(q.Vehicle, of.vehicle) && mayBe(q.Line, rows.texts[lackLine][row])
				if isAsked && s.From < s.To && !isWithinAGap(s) {
					lacking[of] = append(lacking[of], s)
				}
			}
			return nil
		},
	})
	if err == nil && slices.Contains(kinds, OfServed) {
		err = q.addSilences(ctx, lacking)
	}
	return joinGaps(between, lacking), err
}

// joinGaps gives all in order of time.
func joinGaps(between []fleetapi.Gap, lacking map[gapsOf]cover) []fleetapi.Gap {
	var all cover
	for of, spans := range lacking {
		lacking[of] = spans.with(nil)
		all = append(all, lacking[of]...)
	}
	if len(all) > mostNamed {
		lacking = map[gapsOf]cover{{}: all.with(nil)}
	}
	gaps := between
	for of, spans := range lacking {
		for _, s := range spans {
			gaps = append(gaps, fleetapi.Gap{Period: periodOf(s.From, s.To), Site: of.site, Vehicle: of.vehicle})
		}
	}
	slices.SortFunc(gaps, func(a, b fleetapi.Gap) int {
		return cmp.Or(a.From.Compare(b.From), cmp.Compare(a.Site, b.Site), cmp.Compare(a.Vehicle, b.Vehicle))
	})
	return gaps
}
