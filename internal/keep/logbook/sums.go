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

// A total is one name's sums in one bucket of time. They are at a place in the summing's columns.
type total struct {
	name   string
	bucket int64
	place  int32
	// next followed it in the last shard, and so most likely does in this one.
	next int32
}

// A bucket has the places of one hour's, month's or period's totals.
type bucket struct {
	at     int64
	byName map[string]int32
	// last was found last.
	last int32
}

// A summing adds up rows.
type summing struct {
	*question
	name string
	// bucketOf gives the same for all hours that are summed together.
	bucketOf func(hour int64) int64

	mu      sync.Mutex
	buckets map[int64]*bucket
	totals  []total
	// sums has as many of the table's columns as are wanted, from the first after the hour.
	sums [][]int64
	// rows and places say where each wanted row of one shard goes.
	rows, places []int32
}

const byName = -1

// sum leaves the totals in order of bucket, and within each with the highest of one sum first, or byName.
func (q *question) sum(ctx context.Context, t *table, s *summing, first int) error {
	s.question, s.buckets = q, map[int64]*bucket{}
	hoursOrTotals := func(f *file) (*table, string) {
		from, to := f.Cover.bounds()
		first, last := floorTo(from, time.Hour), floorTo(to-1, time.Hour)
		if first != last && first >= q.from && last < q.to && s.bucketOf(first) == s.bucketOf(last) {
			return t.totals, s.name
		}
		return t, s.name
	}
	err := q.read(ctx, reading{table: hoursOrTotals, since: func() int64 { return q.from }, until: q.to, visit: s.add})
	if err != nil {
		s.totals = nil
	}
	slices.SortFunc(s.totals, func(a, b total) int {
		switch {
		case a.bucket != b.bucket:
			return cmp.Compare(a.bucket, b.bucket)
		case first != byName && s.sums[first][a.place] != s.sums[first][b.place]:
			return cmp.Compare(s.sums[first][b.place], s.sums[first][a.place])
		}
		return strings.Compare(a.name, b.name)
	})
	return err
}

func (s *summing) add(r *shardReader) error {
	names, hours := r.text(0), r.number(0)
	for c := range len(s.sums) { // outside the lock
		r.number(c + 1)
	}
	byHour := map[int64]*bucket{}
	var in *bucket
	var hour int64
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rows, s.places = s.rows[:0], s.places[:0]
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
		s.rows, s.places = append(s.rows, int32(row)), append(s.places, s.find(in, names.at(row)))
	}
	for c, sums := range s.sums {
		sums = append(sums, make([]int64, len(s.totals)-len(sums))...)
		values, places := r.number(c+1), s.places[:len(s.rows)]
		for i, row := range s.rows {
			sums[places[i]] += values[row]
		}
		s.sums[c] = sums
	}
	if len(s.totals) > fleetapi.MostRows {
		return ErrTooMany
	}
	return nil
}

func (s *summing) bucket(at int64) *bucket {
	if s.buckets[at] == nil {
		s.buckets[at] = &bucket{at: at, byName: map[string]int32{}, last: int32(len(s.totals))}
	}
	return s.buckets[at]
}

// find gives a name's place. A new bucket's last is the next new place, so it must be called for that bucket first.
func (s *summing) find(in *bucket, name []byte) int32 {
	if len(in.byName) > 0 {
		for _, guess := range [...]int32{s.totals[in.last].next, in.last} {
			if s.totals[guess].name == string(name) {
				in.last = guess
				return guess
			}
		}
	}
	place, isKnown := in.byName[string(name)]
	if !isKnown {
		place = int32(len(s.totals))
		s.totals = append(s.totals, total{name: string(name), bucket: in.at, place: place, next: place})
		in.byName[s.totals[place].name] = place
	}
	s.totals[in.last].next, in.last = place, place
	return place
}

// sumByHourOrAll gives a whole period's totals the bucket 0, and an order as sum does. An hour's are by name.
func (q *question) sumByHourOrAll(ctx context.Context, t *table, name string, first int) (*summing, error) {
	s := &summing{name: name, sums: make([][]int64, len(t.numbers)-1), bucketOf: func(int64) int64 { return 0 }}
	if q.Hourly {
		s.bucketOf, first = func(hour int64) int64 { return hour }, byName
	}
	return s, q.sum(ctx, t, s, first)
}

func (t total) hour() time.Time {
	if t.bucket == 0 {
		return time.Time{}
	}
	return timeOf(t.bucket)
}

// Sites gives them by a rank that must be known, or by hour and name. For all sums, s.To must be a whole hour or the present.
func (b *Book) Sites(ctx context.Context, s fleetapi.Search) (fleetapi.History[fleetapi.SiteSums], error) {
	return ask(ctx, b, s, ofSites, func(q *question) ([]fleetapi.SiteSums, bool, error) {
		found, err := q.sumByHourOrAll(ctx, siteTable, q.Site, byName)
		if err != nil {
			return nil, false, err
		}
		rows := make([]fleetapi.SiteSums, len(found.totals))
		for i, t := range found.totals {
			rows[i] = siteRow(t, found.sums)
		}
		if !q.Hourly {
			fleetapi.RankSites(rows, q.Rank)
		}
		return rows[:min(len(rows), q.limit())], len(rows) > q.limit(), nil
	})
}

func siteRow(t total, sums [][]int64) fleetapi.SiteSums {
	var s SiteSums
	for c := range s {
		s[c] = siteColumns[c].load(sums[c][t.place])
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
	return ask(ctx, b, s, ofGroups, func(q *question) ([]fleetapi.GroupSums, bool, error) {
		found, err := q.sumByHourOrAll(ctx, of, name, stalledSum)
		if err != nil {
			return nil, false, err
		}
		totals := found.totals
		rows := make([]fleetapi.GroupSums, min(len(totals), q.limit()))
		for i, t := range totals[:len(rows)] {
			var f experience.Figures
			for c, column := range figures {
				f[column.Figure] = column.load(found.sums[c][t.place])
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
	return ask(ctx, b, s, ofGroups, func(q *question) ([]fleetapi.CellularSum, bool, error) {
		monthOf := func(hour int64) int64 {
			year, month, _ := timeOf(hour).Date()
			return time.Date(year, month, 1, 0, 0, 0, 0, time.UTC).UnixMilli()
		}
		found := &summing{name: q.Vehicle, sums: make([][]int64, cellularSum+1), bucketOf: monthOf}
		err := q.sum(ctx, vehicleTable, found, cellularSum)
		totals := found.totals
		rows := make([]fleetapi.CellularSum, min(len(totals), q.limit()))
		var month string
		for i, t := range totals[:len(rows)] {
			if i == 0 || t.bucket != totals[i-1].bucket {
				month = t.hour().Format("2006-01")
			}
			rows[i] = fleetapi.CellularSum{Month: month, Vehicle: t.name, Bytes: int64(figures[cellularSum].load(found.sums[cellularSum][t.place]))}
		}
		return rows, len(totals) > len(rows), err
	})
}
