package logbook

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/model/experience"
)

// A total is one name's sums in one bucket of time.
type total struct {
	name   string
	bucket int64
	sums   []int64
}

// A bucket has the totals of one hour, month or period, in the order in which their names were met.
type bucket struct {
	names  []string
	sums   []int64
	byName map[string]int32
	// next has, for each, the one that followed it in the last shard, and so most likely does in this one. last was found last.
	next []int32
	last int32
}

// find gives a name's place, and reports whether that is new.
func (b *bucket) find(name []byte, columns int) (at int32, isNew bool) {
	if len(b.names) > 0 {
		for _, guess := range [...]int32{b.next[b.last], b.last} {
			if b.names[guess] == string(name) {
				b.last = guess
				return guess, false
			}
		}
	}
	at, isKnown := b.byName[string(name)]
	if !isKnown {
		at = int32(len(b.names))
		b.names, b.next, b.sums = append(b.names, string(name)), append(b.next, at), append(b.sums, make([]int64, columns)...)
		b.byName[b.names[at]] = at
	}
	b.next[b.last], b.last = at, at
	return at, !isKnown
}

// A summing adds up rows.
type summing struct {
	*question
	name string
	// columns is how many sums are wanted, from the first. bucketOf gives the same for all hours that are summed together.
	columns  int
	bucketOf func(hour int64) int64

	mu      sync.Mutex
	buckets map[int64]*bucket
	totals  int
}

// sum gives the totals in order of bucket, and within each with the highest of one sum first, or by name if that is byName.
func (q *question) sum(ctx context.Context, t *table, s *summing, first int) ([]total, error) {
	s.question, s.buckets = q, map[int64]*bucket{}
	hoursOrTotals := func(f *file) *table {
		from, to := f.Cover.bounds()
		first, last := floorTo(from, time.Hour), floorTo(to-1, time.Hour)
		if first != last && first >= q.from && last < q.to && s.bucketOf(first) == s.bucketOf(last) {
			return t.totals
		}
		return t
	}
	err := q.read(ctx, reading{table: hoursOrTotals, name: s.name, since: func() int64 { return q.from }, until: q.to, visit: s.add})
	if err != nil {
		return nil, err
	}
	totals := make([]total, 0, s.totals)
	for _, at := range slices.Sorted(maps.Keys(s.buckets)) {
		b := s.buckets[at]
		for i, name := range b.names {
			totals = append(totals, total{name, at, b.sums[i*s.columns:][:s.columns]})
		}
		slices.SortFunc(totals[len(totals)-len(b.names):], func(a, b total) int {
			if first != byName && a.sums[first] != b.sums[first] {
				return cmp.Compare(b.sums[first], a.sums[first])
			}
			return strings.Compare(a.name, b.name)
		})
	}
	return totals, nil
}

const byName = -1

func (s *summing) add(r *shardReader) error {
	names, hours := r.text(0), r.number(0)
	for c := range s.columns {
		r.number(c + 1)
	}
	columns, byHour := r.numbers[1:s.columns+1], map[int64]*bucket{}
	var in *bucket
	var hour int64
	s.mu.Lock()
	defer s.mu.Unlock()
	for row := range r.rows {
		if hours[row] < s.from || hours[row] >= s.to || s.name != "" && s.name != string(names.at(row)) {
			continue
		}
		if in == nil || hours[row] != hour {
			hour = hours[row]
			if in = byHour[hour]; in == nil {
				in = s.bucket(s.bucketOf(hour))
				byHour[hour] = in
			}
		}
		at, isNew := in.find(names.at(row), len(columns))
		if isNew {
			s.totals++
		}
		sums := in.sums[int(at)*len(columns):][:len(columns)]
		for c, column := range columns {
			sums[c] += column[row]
		}
	}
	if s.totals > fleetapi.MostRows {
		return ErrTooMany
	}
	return nil
}

func (s *summing) bucket(at int64) *bucket {
	if s.buckets[at] == nil {
		s.buckets[at] = &bucket{byName: map[string]int32{}}
	}
	return s.buckets[at]
}

// sumByHourOrAll gives a whole period's totals the bucket 0, and an order as sum does. An hour's are by name.
func (q *question) sumByHourOrAll(ctx context.Context, t *table, name string, first int) ([]total, error) {
	s := &summing{name: name, columns: len(t.numbers) - 1, bucketOf: func(int64) int64 { return 0 }}
	if q.Hourly {
		s.bucketOf, first = func(hour int64) int64 { return hour }, byName
	}
	return q.sum(ctx, t, s, first)
}

func (t total) hour() time.Time {
	if t.bucket == 0 {
		return time.Time{}
	}
	return timeOf(t.bucket)
}

// Sites gives them by a rank that must be known, or by hour and name. For all sums, s.To must be a whole hour or the present.
func (b *Book) Sites(ctx context.Context, s fleetapi.Search) (fleetapi.History[fleetapi.SiteSums], error) {
	return ask(ctx, b, s, time.Hour, 0, func(q *question) ([]fleetapi.SiteSums, bool, error) {
		totals, err := q.sumByHourOrAll(ctx, siteTable, q.Site, byName)
		if err != nil {
			return nil, false, err
		}
		rows := make([]fleetapi.SiteSums, len(totals))
		for i, t := range totals {
			rows[i] = siteRow(t)
		}
		if !q.Hourly {
			fleetapi.RankSites(rows, q.Rank)
		}
		return rows[:min(len(rows), q.limit())], len(rows) > q.limit(), nil
	})
}

func siteRow(t total) fleetapi.SiteSums {
	var s SiteSums
	for c, units := range t.sums {
		s[c] = siteColumns[c].load(units)
	}
	ratio := func(part float64, whole int) float64 {
		if s[whole] <= 0 {
			return 0
		}
		return math.Round(1e4*part/s[whole]) / 1e4
	}
	const mbit = 8e-6
	return fleetapi.SiteSums{
		Name: t.name, Hour: t.hour(), UpSeconds: s[SiteUp], DownSeconds: s[SiteDown],
		ServedBytes: int64(s[SiteServed]), HitShare: ratio(s[SiteHit], SiteServed), Requests: int64(math.Round(s[SiteAsked])), LateShare: ratio(s[SiteLate], SiteAsked),
		RadioMbps: ratio(s[SiteRadioCarried]*mbit, SiteRadioBusy), RadioUse: ratio(s[SiteRadioBusy], SiteUp),
		BackhaulMbps: ratio(s[SiteBackhaulRate]*mbit, SiteUp), BackhaulUse: ratio(s[SiteBackhaulBusy], SiteUp), UplinkMbps: ratio(s[SiteUplinkRate]*mbit, SiteUp),
		BackhaulFullSeconds: s[SiteBackhaulFull], BackhaulWorth: ratio(s[SiteBackhaulWorth], SiteUp),
		PlayedSeconds: s[sitePlayed], StalledSeconds: s[siteStalled], LostSeconds: s[siteLost],
	}
}

// Lines gives those that stalled most first, or all by hour and name.
func (b *Book) Lines(ctx context.Context, s fleetapi.Search) (fleetapi.History[fleetapi.GroupSums], error) {
	return b.groups(ctx, s, lineTable, s.Line)
}

// Vehicles is as Lines.
func (b *Book) Vehicles(ctx context.Context, s fleetapi.Search) (fleetapi.History[fleetapi.GroupSums], error) {
	return b.groups(ctx, s, vehicleTable, s.Vehicle)
}

func (b *Book) groups(ctx context.Context, s fleetapi.Search, of *table, name string) (fleetapi.History[fleetapi.GroupSums], error) {
	return ask(ctx, b, s, time.Hour, 0, func(q *question) ([]fleetapi.GroupSums, bool, error) {
		totals, err := q.sumByHourOrAll(ctx, of, name, stalledSum)
		if err != nil {
			return nil, false, err
		}
		rows := make([]fleetapi.GroupSums, min(len(totals), q.limit()))
		for i, t := range totals[:len(rows)] {
			var f experience.Figures
			for c, units := range t.sums {
				f[figures[c].Figure] = figures[c].load(units)
			}
			rows[i] = fleetapi.GroupSums{
				Name: t.name, Hour: t.hour(), StalledSeconds: f[experience.StalledSeconds], LostSeconds: math.Round(10*f.LostSeconds()) / 10, Experience: fleetapi.ExperienceOf(&f),
			}
		}
		return rows, len(totals) > len(rows), nil
	})
}

// Cellular gives each month's vehicles, those that spent most first.
func (b *Book) Cellular(ctx context.Context, s fleetapi.Search) (fleetapi.History[fleetapi.CellularSum], error) {
	return ask(ctx, b, s, time.Hour, 0, func(q *question) ([]fleetapi.CellularSum, bool, error) {
		monthOf := func(hour int64) int64 {
			year, month, _ := timeOf(hour).Date()
			return time.Date(year, month, 1, 0, 0, 0, 0, time.UTC).UnixMilli()
		}
		totals, err := q.sum(ctx, vehicleTable, &summing{name: q.Vehicle, columns: cellularSum + 1, bucketOf: monthOf}, cellularSum)
		rows := make([]fleetapi.CellularSum, min(len(totals), q.limit()))
		var month string
		for i, t := range totals[:len(rows)] {
			if i == 0 || t.bucket != totals[i-1].bucket {
				month = t.hour().Format("2006-01")
			}
			rows[i] = fleetapi.CellularSum{Month: month, Vehicle: t.name, Bytes: int64(figures[cellularSum].load(t.sums[cellularSum]))}
		}
		return rows, len(totals) > len(rows), err
	})
}
