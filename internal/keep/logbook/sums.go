package logbook

import (
	"cmp"
	"context"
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
	// next followed it in the last shard, and so most likely does in this one.
	next *total
}

// A bucket has the totals of one hour, month or period.
type bucket struct {
	byName map[string]*total
	last   *total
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
	totals  []*total
}

// sum gives the totals in order of bucket and name.
func (q *question) sum(ctx context.Context, t *table, name string, columns int, bucketOf func(int64) int64) ([]*total, error) {
	s := &summing{question: q, name: name, columns: columns, bucketOf: bucketOf, buckets: map[int64]*bucket{}}
	hoursOrTotals := func(f *file) *table {
		from, to := f.Cover.bounds()
		first, last := floorTo(from, time.Hour), floorTo(to-1, time.Hour)
		if first != last && first >= q.from && last < q.to && bucketOf(first) == bucketOf(last) {
			return t.totals
		}
		return t
	}
	err := q.read(ctx, reading{table: hoursOrTotals, name: name, since: func() int64 { return q.from }, until: q.to, visit: s.add})
	if err != nil {
		return nil, err
	}
	slices.SortFunc(s.totals, func(a, b *total) int {
		if a.bucket != b.bucket {
			return cmp.Compare(a.bucket, b.bucket)
		}
		return strings.Compare(a.name, b.name)
	})
	return s.totals, nil
}

func (s *summing) add(r *shardReader) error {
	names, hours := r.text(0), r.number(0)
	for c := range s.columns {
		r.number(c + 1)
	}
	targets := make([]*total, len(names))
	s.mu.Lock()
	defer s.mu.Unlock()
	byHour := map[int64]*bucket{}
	var in *bucket
	var hour int64
	for row, name := range names {
		if hours[row] < s.from || hours[row] >= s.to || !matches(s.name, name) {
			continue
		}
		if in == nil || hours[row] != hour {
			hour = hours[row]
			if in = byHour[hour]; in == nil {
				in = s.bucket(s.bucketOf(hour))
				byHour[hour] = in
			}
		}
		targets[row] = s.totalOf(in, name)
	}
	columns := r.numbers[1 : s.columns+1]
	for row, t := range targets {
		for c := 0; t != nil && c < len(columns); c++ {
			t.sums[c] += columns[c][row]
		}
	}
	if len(s.totals) > fleetapi.MostRows {
		return ErrTooMany
	}
	return nil
}

func (s *summing) bucket(at int64) *bucket {
	if s.buckets[at] == nil {
		s.buckets[at] = &bucket{byName: map[string]*total{}, last: &total{name: "\x00", bucket: at}}
	}
	return s.buckets[at]
}

func (s *summing) totalOf(b *bucket, name string) *total {
	if b.last.name == name {
		return b.last
	}
	t := b.last.next
	if t == nil || t.name != name {
		t = b.byName[name]
	}
	if t == nil {
		t = &total{name: strings.Clone(name), bucket: b.last.bucket, sums: make([]int64, s.columns)}
		b.byName[t.name], s.totals = t, append(s.totals, t)
	}
	b.last.next, b.last = t, t
	return t
}

// sumByHourOrAll gives a whole period's totals the bucket 0.
func (q *question) sumByHourOrAll(ctx context.Context, t *table, name string) ([]*total, error) {
	return q.sum(ctx, t, name, len(t.numbers)-1, func(hour int64) int64 {
		if q.Hourly {
			return hour
		}
		return 0
	})
}

func (t *total) hour() time.Time {
	if t.bucket == 0 {
		return time.Time{}
	}
	return timeOf(t.bucket)
}

// Sites gives them by a rank that must be known, or by hour and name. For all sums, s.To must be a whole hour or the present.
func (b *Book) Sites(ctx context.Context, s fleetapi.Search) (fleetapi.History[fleetapi.SiteSums], error) {
	return ask(ctx, b, s, time.Hour, 0, func(q *question) ([]fleetapi.SiteSums, bool, error) {
		totals, err := q.sumByHourOrAll(ctx, siteTable, q.Site)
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

func siteRow(t *total) fleetapi.SiteSums {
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
		totals, err := q.sumByHourOrAll(ctx, of, name)
		if err != nil {
			return nil, false, err
		}
		if !q.Hourly {
			slices.SortStableFunc(totals, func(a, b *total) int { return cmp.Compare(b.sums[stalledSum], a.sums[stalledSum]) })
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
		totals, err := q.sum(ctx, vehicleTable, q.Vehicle, cellularSum+1, func(hour int64) int64 {
			year, month, _ := timeOf(hour).Date()
			return time.Date(year, month, 1, 0, 0, 0, 0, time.UTC).UnixMilli()
		})
		if err != nil {
			return nil, false, err
		}
		slices.SortFunc(totals, func(a, b *total) int {
			if order := cmp.Or(cmp.Compare(a.bucket, b.bucket), cmp.Compare(b.sums[cellularSum], a.sums[cellularSum])); order != 0 {
				return order
			}
			return strings.Compare(a.name, b.name)
		})
		rows := make([]fleetapi.CellularSum, len(totals))
		for i, t := range totals {
			rows[i] = fleetapi.CellularSum{Month: t.hour().Format("2006-01"), Vehicle: t.name, Bytes: int64(figures[cellularSum].load(t.sums[cellularSum]))}
		}
		return rows[:min(len(rows), q.limit())], len(rows) > q.limit(), nil
	})
}
