package logbook

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/base/draw"
	"velmora.example/roadside.git/internal/base/parallel"
	"velmora.example/roadside.git/internal/model/experience"
)

var cityDir = flag.String("city-dir", "", "keep BenchmarkCity's history in this `folder`, and use it again")

// In this city every vehicle runs and plays in every hour, which is the most that there can be. Sums are noisy, and
// the first names are far busier than the rest.
const (
	citySites, cityVehicles, cityLines, cityDays = 12_000, 60_000, 1_000, 90
	incidentsPerDay, outagesPerDay               = 500_000, 2_000
)

// cityNow is the worst moment of a day: all of its files are still to be merged.
var cityNow = time.Date(2026, 12, 20, 23, 59, 45, 0, time.UTC)

func namesOf(format string, n int) (names []string) {
	for i := range n {
		names = append(names, fmt.Sprintf(format, i))
	}
	return names
}

var siteNames, vehicleNames, lineNames = namesOf("Stop %05d", citySites), namesOf("bus %05d", cityVehicles), namesOf("%03d", cityLines)

// An hour's typical sums, in the columns' units, of one that is busy.
var (
	typicalVehicle = []float64{2e6, 6e7, 6e5, 600, 6, 40, 600, 3, 2, 200, 4, 5e5, 6e4, 3e4, 1e4}
	typicalSite    = []float64{36e3, 10, 8e7, 6e7, 3e5, 3e4, 3e6, 8e7, 3e4, 2e4, 2e4, 9e6, 9e6, 1e6, 2e3, 1e5}
)

// sumOf is the same whenever it is asked for, so that answers can be checked.
func sumOf(typical []float64, name, column int, from, length int64) int64 {
	busy := 1 / (1 + float64(name%5000)/300)
	noise := draw.Seed(from).Item(name).Item(column).Share()
	return int64(2*noise*busy*typical[column]*float64(length)/3.6e6 + noise/2)
}

func cityPeriods() (periods []span) {
	from := cityNow.Truncate(day).Add(-cityDays * day)
	for _, length := range []time.Duration{day, time.Hour, 5 * time.Minute, 15 * time.Second} {
		for ; !from.Add(length).After(cityNow); from = from.Add(length) {
			periods = append(periods, span{"city", from.UnixMilli(), from.Add(length).UnixMilli()})
		}
	}
	return periods
}

// eachHour gives the parts of a span.
func eachHour(s span, do func(from, length int64)) {
	for from := s.From; from < s.To; from += 3.6e6 {
		do(from, min(s.To-from, 3.6e6))
	}
}

func cityFile(s span) (string, []byte, error) {
	out := newBuilder(cover{s}, 0)
	for _, of := range []struct {
		table   *table
		names   []string
		typical []float64
	}{{siteTable, siteNames, typicalSite}, {lineTable, lineNames, typicalVehicle}, {vehicleTable, vehicleNames, typicalVehicle}} {
		w, row := out.writer(of.table), of.table.newBlock()
		row.add([]string{""}, make([]int64, len(of.table.numbers)))
		for n, name := range of.names {
			eachHour(s, func(from, length int64) {
				row.texts[0][0], row.numbers[0][0] = name, floorTo(from, time.Hour)
				for c := range of.typical {
					row.numbers[c+1][0] = sumOf(of.typical, n, c, from, length)
				}
				w.put(row, 0)
			})
		}
		w.close()
	}
	events := newBatch(s.Writer, s.From)
	addEvents(events, s)
	events.putEvents(out)
	return out.finish()
}

func addEvents(to *Batch, s span) {
	random := draw.Seed(s.From).Rand()
	uneven := func(n int) int { return int(float64(n) * random.Float64() * random.Float64()) }
	period := func() fleetapi.Period {
		from := s.From + random.Int64N(s.To-s.From)
		return periodOf(from, from+random.Int64N(15_000))
	}
	for range incidentsPerDay * (s.To - s.From) / day.Milliseconds() {
		vehicle, site := uneven(cityVehicles), uneven(citySites-1)
		to.AddIncident(&fleetapi.Incident{
			Period: period(), Kind: "stall", Vehicle: vehicleNames[vehicle], Line: lineNames[vehicle%cityLines], Count: 1, Seconds: 15 * random.Float64(),
			Cause: []string{"down", "no-signal", "backhaul-full", "out-of-range"}[uneven(4)], Cellular: "silent",
			Site: siteNames[site], Next: siteNames[site+1], Lon: draw.Seed(site).Item(0).Share(), Lat: draw.Seed(site).Item(1).Share(),
		}, random.Uint32()|1)
	}
	for range outagesPerDay * (s.To - s.From) / day.Milliseconds() {
		to.AddOutage(&fleetapi.Outage{Period: period(), Site: siteNames[uneven(citySites)], Fault: "down"})
	}
}

func openCity(b *testing.B) *group {
	g := newGroup(b, 1)
	g.now = cityNow
	if *cityDir != "" {
		g.start(0, *cityDir)
	}
	folder, periods := g.voters[0].folder, cityPeriods()
	if len(folder.all()) == 0 {
		for _, err := range parallel.Map(len(periods), func(i int) error {
			name, data, err := cityFile(periods[i])
			if err != nil {
				return err
			}
			return folder.put(b.Context(), name, data)
		}) {
			require.NoError(b, err)
		}
	}
	sizes := map[string]int64{}
	for _, f := range folder.all() {
		for _, s := range f.Shards {
			sizes[s.Table] += s.size / 1000
			sizes["all"] += s.size / 1000
		}
	}
	b.Logf("%d files, in kB: %v", len(folder.all()), sizes)
	return g
}

// truth adds up one column, of all names.
func truth(typical []float64, names, column int, from, to time.Time) (sum int64) {
	for _, s := range cityPeriods() {
		eachHour(s, func(hour, length int64) {
			for name := 0; name < names && hour >= from.UnixMilli() && hour < to.UnixMilli(); name++ {
				sum += sumOf(typical, name, column, hour, length)
			}
		})
	}
	return sum
}

func timeQuestion[Row any](b *testing.B, name string, ask func() (fleetapi.History[Row], error), check func(*testing.B, []Row)) {
	b.Run(name, func(b *testing.B) {
		var found fleetapi.History[Row]
		var err error
		var worst time.Duration
		for b.Loop() {
			began := time.Now()
			found, err = ask()
			worst = max(worst, time.Since(began))
		}
		require.NoError(b, err)
		require.Empty(b, found.Missing)
		require.NotEmpty(b, found.Rows)
		check(b, found.Rows)
		b.ReportMetric(float64(worst.Milliseconds()), "worst-ms")
		b.ReportMetric(float64(len(found.Rows)), "rows")
	})
}

// BenchmarkCity asks 90 days of 12,000 sites and 60,000 vehicles each kind of question, and checks the answers. It needs 8 GB of disk.
func BenchmarkCity(b *testing.B) {
	v, ctx := openCity(b).voters[0], b.Context()
	began, evening := timeOf(cityPeriods()[0].From), cityNow.Truncate(day).Add(-40*day+18*time.Hour)
	all, around := fleetapi.Period{To: cityNow}, fleetapi.Period{From: evening, To: evening.Add(20 * time.Minute)}
	ragged := fleetapi.Period{From: began.Add(7 * time.Hour), To: cityNow.Truncate(day).Add(-5 * time.Hour)}

	for name, s := range map[string]fleetapi.Search{
		"a line at a time": {Period: around, Line: "017"}, "the city at a time": {Period: around},
		"a vehicle's 90 days": {Period: all, Vehicle: "bus 00017"}, "a line's latest": {Period: all, Line: "017", Limit: 200},
		"a quiet site's latest": {Period: all, Site: "Stop 11500", Limit: 200}, "a middling site's 90 days": {Period: all, Site: "Stop 04000"},
		"a line's 90 days": {Period: all, Line: "017"},
	} {
		timeQuestion(b, "incidents/"+name, func() (fleetapi.History[fleetapi.Incident], error) { return v.Incidents(ctx, s) }, func(b *testing.B, rows []fleetapi.Incident) {
			var count int
			for _, i := range rows {
				count += i.Count
			}
			require.Equal(b, incidentsIn(s), count)
		})
	}
	timeQuestion(b, "outages/90 days", func() (fleetapi.History[fleetapi.Outage], error) { return v.Outages(ctx, fleetapi.Search{Period: all}) },
		func(b *testing.B, rows []fleetapi.Outage) {
			require.InDelta(b, (cityDays+1)*outagesPerDay, len(rows), 100)
		})

	for name, p := range map[string]fleetapi.Period{"90 days": all, "89 days from mid-day": ragged} {
		timeQuestion(b, "sites/ranked over "+name, func() (fleetapi.History[fleetapi.SiteSums], error) {
			return v.Sites(ctx, fleetapi.Search{Period: p, Rank: "upgrade"})
		}, func(b *testing.B, rows []fleetapi.SiteSums) {
			require.Equal(b, 1000*truth(typicalSite, citySites, SiteServed, p.From, p.To), addUp(rows, func(s fleetapi.SiteSums) int64 { return s.ServedBytes }))
		})
	}
	november := fleetapi.Period{From: time.Date(2026, 11, 1, 0, 0, 0, 0, time.UTC), To: time.Date(2026, 12, 1, 0, 0, 0, 0, time.UTC)}
	for name, p := range map[string]fleetapi.Period{"a month": november, "all months": all} {
		timeQuestion(b, "cellular/"+name, func() (fleetapi.History[fleetapi.CellularSum], error) {
			return v.Cellular(ctx, fleetapi.Search{Period: p})
		},
			func(b *testing.B, rows []fleetapi.CellularSum) {
				require.Equal(b, 1000*truth(typicalVehicle, cityVehicles, cellularSum, p.From, p.To), addUp(rows, func(c fleetapi.CellularSum) int64 { return c.Bytes }))
			})
	}
	for name, c := range map[string]struct {
		ask   func(context.Context, fleetapi.Search) (fleetapi.History[fleetapi.GroupSums], error)
		names int
		fleetapi.Search
	}{
		"lines/ranked over 90 days":    {v.Lines, cityLines, fleetapi.Search{Period: all}},
		"vehicles/ranked over 90 days": {v.Vehicles, cityVehicles, fleetapi.Search{Period: all}},
		"vehicles/each hour of one":    {v.Vehicles, 1, fleetapi.Search{Period: all, Vehicle: vehicleNames[0], Hourly: true}},
		"vehicles/one hour of each":    {v.Vehicles, cityVehicles, fleetapi.Search{Period: fleetapi.Period{From: evening, To: evening.Add(time.Hour)}, Hourly: true}},
	} {
		timeQuestion(b, name, func() (fleetapi.History[fleetapi.GroupSums], error) { return c.ask(ctx, c.Search) }, func(b *testing.B, rows []fleetapi.GroupSums) {
			require.Equal(b, 1000*truth(typicalVehicle, c.names, cellularSum, c.From, c.To), addUp(rows, func(g fleetapi.GroupSums) int64 { return g.CellularBytes }))
		})
	}
}

func addUp[Row any](rows []Row, of func(Row) int64) (sum int64) {
	for _, row := range rows {
		sum += of(row)
	}
	return sum
}

// incidentsIn draws them again.
func incidentsIn(s fleetapi.Search) int {
	periods := slices.DeleteFunc(cityPeriods(), func(p span) bool { return p.To <= s.From.UnixMilli() || p.From >= s.To.UnixMilli() })
	count := addUp(parallel.Map(len(periods), func(i int) (count int64) {
		events := newBatch("", 0)
		addEvents(events, periods[i])
		texts := events.incidents.texts
		for row, from := range events.incidents.numbers[incidentFrom] {
			isWithin := from >= s.From.UnixMilli() && from < s.To.UnixMilli()
			if isWithin && matches(s.Line, texts[incidentLine][row]) && matches(s.Vehicle, texts[incidentVehicle][row]) && matches(s.Site, texts[incidentSite][row]) {
				count++
			}
		}
		return count
	}), func(n int64) int64 { return n })
	return min(int(count), cmp.Or(s.Limit, fleetapi.MostRows))
}

// BenchmarkLeader gives each part of the leader's work in that city. A day has 5,760 batches, 288 merges of them, 24 of those, and one of the hours.
func BenchmarkLeader(b *testing.B) {
	report := experience.Figures{experience.PlayedSeconds: 15, experience.WatchedBytes: 1e7, experience.CellularBytes: 1e5, experience.Joins: 1}
	fill := func(batch *Batch, i int) {
		report[experience.CellularBytes] = 1e6 * rand.Float64()
		batch.AddReport(lineNames[i%cityLines], vehicleNames[i%cityVehicles], siteNames[i%citySites:][:1], &report)
	}
	b.Run("report", func(b *testing.B) {
		batch := NewBatch(newYear)
		for i := 0; b.Loop(); i++ {
			if i%(2*cityVehicles) == 0 {
				batch = NewBatch(newYear)
			}
			fill(batch, i*7919)
		}
	})
	b.Run("batch", func(b *testing.B) {
		g, batch := newGroup(b, 1), NewBatch(newYear)
		for i := range cityVehicles {
			fill(batch, i)
		}
		for b.Loop() {
			g.write(0, batch, 15*time.Second)
		}
	})
	for name, c := range map[string]struct{ part, whole time.Duration }{
		"merge 5 minutes": {15 * time.Second, 5 * time.Minute}, "merge an hour": {5 * time.Minute, time.Hour}, "merge a day": {time.Hour, day},
	} {
		b.Run(name, func(b *testing.B) {
			folder := newFolder(b.TempDir())
			for from := newYear; from.Before(newYear.Add(c.whole)); from = from.Add(c.part) {
				name, data, err := cityFile(span{"city", from.UnixMilli(), from.Add(c.part).UnixMilli()})
				require.NoError(b, err)
				require.NoError(b, folder.put(b.Context(), name, data))
			}
			parts := folder.all()
			for b.Loop() {
				require.NoError(b, folder.merge(b.Context(), parts))
			}
			merged, _ := folder.chosen()
			info, err := os.Stat(filepath.Join(folder.dir, merged[0].name))
			require.NoError(b, err)
			b.ReportMetric(float64(info.Size())/1e6, "MB")
		})
	}
}
