package logbook

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/model/experience"
)

const day = 24 * time.Hour

var newYear = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// A voter is a book whose upkeep the test runs.
type voter struct {
	*Book
	isDown, leads bool
}

func (v *voter) Name() string { return v.config.Name }

func (v *voter) List(context.Context) (Listing, error) {
	if v.isDown {
		return Listing{}, errors.New("down")
	}
	return v.Book.List(), nil
}

func (v *voter) Fetch(ctx context.Context, name string, _ int64) ([]byte, error) {
	return v.Book.Fetch(ctx, name)
}

func (v *voter) Give(ctx context.Context, name string, data []byte) error {
	return v.Book.Give(ctx, name, data)
}

type group struct {
	t      testing.TB
	now    time.Time
	voters []*voter
}

func newGroup(t testing.TB, size int) *group {
	g := &group{t: t, now: newYear}
	for range size {
		g.voters = append(g.voters, new(voter))
	}
	for i := range size {
		g.start(i, t.TempDir())
	}
	g.voters[0].leads = true
	return g
}

func (g *group) start(i int, dir string) {
	v := g.voters[i]
	config := Config{Dir: dir, Keep: 90 * day, Now: func() time.Time { return g.now }, Name: fmt.Sprint("node", i), Leads: func() bool { return v.leads }, Log: slog.New(slog.DiscardHandler)}
	for _, other := range g.voters {
		if other != v {
			config.Peers = append(config.Peers, other)
		}
	}
	v.Book = New(config)
	require.NoError(g.t, v.folder.scan(g.t.Context()))
	close(v.scanned)
}

func (g *group) keepUp(rounds int) {
	for range rounds {
		for _, v := range g.voters {
			if !v.isDown {
				v.keepUp(g.t.Context())
			}
		}
	}
}

// write ends a batch after some time, at one voter.
func (g *group) write(at int, batch *Batch, lasts time.Duration) *Batch {
	g.now = batch.From().Add(lasts)
	next := batch.End(g.now)
	g.voters[at].Add(batch)
	g.voters[at].writeWaiting(g.t.Context())
	return next
}

func (g *group) since(from time.Time) fleetapi.Search {
	return fleetapi.Search{Period: fleetapi.Period{From: from, To: g.now}}
}

func spend(b *Batch, vehicle string, kB int) {
	b.AddReport("7", vehicle, []string{"Quay"}, &experience.Figures{experience.CellularBytes: 1000 * float64(kB), experience.PlayedSeconds: 3})
}

// Whatever dies, loses its disk or is damaged, an answer has exactly the batches of the times that it does not call missing.
func TestAnAnswerHasEachBatchOnceOrSaysThatItIsMissing(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random, g := rand.New(rand.NewPCG(seed, 1)), newGroup(t, 3)
			began := newYear.Add(-3 * time.Hour)
			leader, batch := 0, NewBatch(began)
			var written []fleetapi.Period
			check := func(v *voter) (missing int) {
				found, err := v.Cellular(t.Context(), g.since(began))
				require.NoError(t, err)
				want, got := map[string]int64{}, map[string]int64{}
				for n, p := range written {
					if slices.ContainsFunc(found.Missing, func(gap fleetapi.Gap) bool { return gap.From.Before(p.To) && p.From.Before(gap.To) }) {
						missing++
					} else {
						want[fmt.Sprint(p.From.Format("2006-01"), " bus ", n%5)] += 1000 * int64(n+1)
					}
				}
				for _, row := range found.Rows {
					got[row.Month+" "+row.Vehicle] = row.Bytes
				}
				require.Equal(t, want, got)
				return missing
			}
			for n := range 120 {
				spend(batch, fmt.Sprint("bus ", n%5), n+1)
				from := batch.From()
				batch = g.write(leader, batch, min(time.Duration(1+random.IntN(5))*time.Minute, batch.Deadline().Sub(from)))
				written = append(written, fleetapi.Period{From: from, To: g.now})
				other := g.voters[random.IntN(3)]
				switch random.IntN(20) {
				case 0, 1:
					other.isDown = !other.isDown
				case 2:
					g.start(slices.Index(g.voters, other), t.TempDir())
				case 3:
					damageOne(t, other.config.Dir, random)
				case 4, 5: // The last leader may go on merging.
					leader, batch = random.IntN(3), NewBatch(g.now)
					other.leads, g.voters[leader].leads = false, true
				}
				g.keepUp(random.IntN(2))
				if n%10 == 0 {
					check(g.voters[random.IntN(3)])
				}
			}
			for _, v := range g.voters {
				v.isDown = false
			}
			g.keepUp(4)
			for _, v := range g.voters {
				require.Less(t, check(v), len(written)/2)
			}
		})
	}
}

func damageOne(t *testing.T, dir string, random *rand.Rand) {
	files, _ := os.ReadDir(dir)
	if len(files) == 0 {
		return
	}
	path := filepath.Join(dir, files[random.IntN(len(files))].Name())
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	data[random.IntN(len(data))] ^= 1
	require.NoError(t, os.WriteFile(path, data, 0o600))
}

func TestFilesAreMergedIntoDaysThatGiveTheSameAnswers(t *testing.T) {
	g, ctx := newGroup(t, 2), t.Context()
	began := newYear.Add(-2 * time.Hour)
	batch := NewBatch(began)
	for n := range 36 {
		for bus := range 400 * (n % 2 * 25) { // more than a shard
			spend(batch, fmt.Sprint("bus ", bus), 1)
		}
		spend(batch, "bus 3", 10)
		batch.Site("Quay")[SiteUp] += 300
		batch.AddIncident(&fleetapi.Incident{Period: fleetapi.Period{From: batch.From(), To: batch.From()}, Vehicle: "bus 3", Count: 1}, 0)
		batch.AddOutage(&fleetapi.Outage{Period: fleetapi.Period{From: began, To: batch.Deadline()}, Site: "Pier", Fault: "down", Lasts: n < 35})
		batch = g.write(0, batch, 5*time.Minute)
	}
	answers := func(v *voter) (all []any) {
		add := func(answer any, err error) {
			require.NoError(t, err)
			all = append(all, answer)
		}
		for _, s := range []fleetapi.Search{g.since(began), g.since(began.Add(time.Hour)), {Period: g.since(began).Period, Vehicle: "bus 3", Hourly: true}} {
			add(v.Vehicles(ctx, s))
			add(v.Cellular(ctx, s))
			add(v.Lines(ctx, s))
			add(v.Sites(ctx, s))
			add(v.Incidents(ctx, s))
			add(v.Outages(ctx, s))
		}
		return all
	}
	before := answers(g.voters[0])
	g.now = g.now.Add(time.Minute)
	g.keepUp(4)
	g.now = g.now.Add(-time.Minute)
	for _, v := range g.voters {
		files, err := os.ReadDir(v.config.Dir)
		require.NoError(t, err)
		require.Len(t, files, 2, "a day and an hour")
		require.True(t, reflect.DeepEqual(before, answers(v)))
	}

	v := g.voters[1]
	months, err := v.Cellular(ctx, fleetapi.Search{Period: g.since(began).Period, Vehicle: "bus 3"})
	require.NoError(t, err)
	require.Equal(t, []fleetapi.CellularSum{{Month: "2029-12", Vehicle: "bus 3", Bytes: 252_000}, {Month: "2030-01", Vehicle: "bus 3", Bytes: 126_000}}, months.Rows)
	require.Empty(t, months.Missing)
	outages, err := v.Outages(ctx, fleetapi.Search{Period: fleetapi.Period{From: began.Add(time.Hour), To: began.Add(61 * time.Minute)}})
	require.NoError(t, err)
	require.Equal(t, []fleetapi.Outage{{Period: g.since(began).Period, Site: "Pier", Fault: "down"}}, outages.Rows)
}

func TestEveryOrderOfIncidentsGivesTheSameRows(t *testing.T) {
	for _, lacksOrders := range []bool{false, true} {
		g, batch, random := newGroup(t, 1), NewBatch(newYear), rand.New(rand.NewPCG(1, 2))
		for n := range 3 {
			for i := range shardRows / 2 {
				at := batch.From().Add(time.Duration(i) * time.Millisecond)
				batch.AddIncident(&fleetapi.Incident{
					Period: fleetapi.Period{From: at, To: at}, Count: 1,
					Vehicle: fmt.Sprint(n, "-", i), Line: fmt.Sprint(random.IntN(3)), Site: fmt.Sprint(random.IntN(3)),
				}, 0)
			}
			if n != 1 || !lacksOrders {
				batch = g.write(0, batch, time.Minute)
				continue
			}
			next := batch.End(batch.From().Add(time.Minute))
			out := newBuilder(cover{batch.span}, 0)
			out.putAll(incidentTable, batch.incidents)
			name, data, err := out.finish()
			require.NoError(t, errors.Join(err, g.voters[0].folder.put(t.Context(), name, data)))
			batch = next
		}
		find := func(line, site string) []fleetapi.Incident {
			found, err := g.voters[0].Incidents(t.Context(), fleetapi.Search{Period: g.since(newYear).Period, Line: line, Site: site})
			require.NoError(t, err)
			return found.Rows
		}
		all := find("", "")
		require.Len(t, all, 3*shardRows/2)
		for _, files := range []int{3, 1} {
			require.Len(t, g.voters[0].folder.all(), files)
			for _, names := range [][2]string{{"0", ""}, {"2", ""}, {"", "1"}, {"", "2"}, {"1", "0"}} {
				want := slices.DeleteFunc(slices.Clone(all), func(i fleetapi.Incident) bool { return !matches(names[0], i.Line) || !matches(names[1], i.Site) })
				require.True(t, slices.Equal(want, find(names[0], names[1])), "%q in %d files", names, files)
			}
			g.now = g.now.Add(10 * time.Minute)
			g.keepUp(2)
		}
	}
}

func TestAnIncidentIsFoundByItsOwnTimeAndOnce(t *testing.T) {
	g := newGroup(t, 1)
	stall := func(from, to time.Duration, count int) *fleetapi.Incident {
		return &fleetapi.Incident{
			Period: fleetapi.Period{From: newYear.Add(from), To: newYear.Add(to)}, Kind: "stall", Vehicle: "bus", Line: "17",
			Count: count, Seconds: (to - from).Seconds(), Cause: "no-signal", Site: "a", Lon: -8.61, Lat: 41.15,
		}
	}
	first := NewBatch(newYear)
	first.AddIncident(stall(time.Minute, 75*time.Second, 1), 1)
	g.write(0, first, 5*time.Minute)
	later := NewBatch(newYear.Add(3 * time.Hour))
	later.AddIncident(stall(61*time.Second, 76*time.Second, 1), 1) // A copy, to the next leader.
	later.AddIncident(stall(75*time.Second, 2*time.Minute, 0), 3)
	later.AddIncident(stall(10*time.Minute, 11*time.Minute, 1), 5)
	g.write(0, later, time.Minute)
	find := func(from, to time.Duration, line string, limit int) fleetapi.History[fleetapi.Incident] {
		found, err := g.voters[0].Incidents(t.Context(), fleetapi.Search{Period: stall(from, to, 0).Period, Line: line, Limit: limit})
		require.NoError(t, err)
		return found
	}
	require.Equal(t, []fleetapi.Incident{*stall(time.Minute, 2*time.Minute, 1)}, find(0, 3*time.Minute, "17", 0).Rows)
	require.Empty(t, find(0, 3*time.Minute, "17", 0).Missing)
	require.Empty(t, find(0, 3*time.Minute, "1", 0).Rows)
	require.Empty(t, find(60500*time.Millisecond, 70*time.Second, "", 0).Rows, "the copy is of one that began before")
	last := find(0, time.Hour, "", 1)
	require.Equal(t, []fleetapi.Incident{*stall(10*time.Minute, 11*time.Minute, 1)}, last.Rows)
	require.True(t, last.More)
	require.Equal(t, []fleetapi.Gap{{Period: stall(4*time.Minute, time.Hour, 0).Period}}, last.Missing)
}

func TestOldFilesGoButAClockThatJumpsAheadCostsADay(t *testing.T) {
	g := newGroup(t, 2)
	for _, v := range g.voters {
		v.config.Keep, v.leads = 5*day, false
	}
	batch := NewBatch(newYear)
	for range 8 {
		batch = g.write(0, batch, day)
	}
	requireFiles := func(n int) {
		g.keepUp(2)
		for _, v := range g.voters {
			files, _ := os.ReadDir(v.config.Dir)
			require.Len(t, files, n)
		}
	}
	requireFiles(5)
	g.now = g.now.AddDate(10, 0, 0)
	requireFiles(4)
	for _, v := range g.voters {
		v.config.Keep = 0
	}
	requireFiles(0)
	_, err := g.voters[0].Sites(t.Context(), g.since(newYear))
	require.ErrorIs(t, err, ErrOff)
}

func TestADamagedFileIsNamedUntilAPeerHasMendedIt(t *testing.T) {
	g := newGroup(t, 2)
	batch := NewBatch(newYear)
	spend(batch, "bus", 5)
	g.write(0, batch, time.Minute)
	g.keepUp(1)
	v := g.voters[0]
	path := filepath.Join(v.config.Dir, v.folder.all()[0].name)
	require.NoError(t, os.Truncate(path, 100))
	g.voters[1].isDown = true
	found, err := v.Cellular(t.Context(), g.since(newYear))
	require.NoError(t, err)
	require.Empty(t, found.Rows)
	require.Equal(t, []fleetapi.Gap{{Period: g.since(newYear).Period}}, found.Missing)
	g.voters[1].gather(t.Context())
	require.Contains(t, g.voters[1].Problem(), "node0 can't read 1 file of its history")

	g.voters[1].isDown = false
	g.keepUp(1)
	found, err = v.Cellular(t.Context(), g.since(newYear))
	require.NoError(t, err)
	require.Equal(t, []fleetapi.CellularSum{{Month: "2030-01", Vehicle: "bus", Bytes: 5000}}, found.Rows)
	require.Empty(t, g.voters[1].Problem())
}

func TestADiskThatHangsOrFailsHoldsNothingUp(t *testing.T) {
	for name, spoil := range map[string]func(t *testing.T, b *Book) (mend func()){
		"hangs": func(_ *testing.T, b *Book) func() {
			answers := make(chan struct{})
			_ = b.folder.guard.Do(b.config.Dir, func() error { <-answers; return nil })
			return func() { close(answers) }
		},
		"fails": func(t *testing.T, b *Book) func() {
			require.NoError(t, os.WriteFile(b.config.Dir, nil, 0o600))
			return func() { require.NoError(t, os.Remove(b.config.Dir)) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b := New(Config{Dir: filepath.Join(t.TempDir(), "history"), Keep: day, Now: time.Now, Name: "node", Leads: func() bool { return false }, Log: slog.New(slog.DiscardHandler)})
				mend := spoil(t, b)
				ctx, stop := context.WithCancel(t.Context())
				var running sync.WaitGroup
				running.Go(func() { b.Run(ctx) })
				began := time.Now()
				batch := NewBatch(began)
				write := func() {
					spend(batch, "bus", 1)
					time.Sleep(time.Second)
					ended := batch
					batch = ended.End(time.Now())
					<-b.Add(ended)
				}
				for range mostWaiting + 4 {
					write()
				}
				require.Contains(t, b.Problem(), "the history of node can't")
				mend()
				write()
				found, err := b.Cellular(ctx, fleetapi.Search{Period: fleetapi.Period{From: began, To: time.Now()}})
				require.NoError(t, err)
				require.EqualValues(t, 1000*mostWaiting, found.Rows[0].Bytes)
				require.Equal(t, []fleetapi.Gap{{Period: periodOf(floorTo(began.UnixMilli(), time.Hour), began.UnixMilli()+5000)}}, found.Missing)
				time.Sleep(upkeepEvery + time.Second)
				require.Empty(t, b.Problem())
				stop()
				running.Wait()
			})
		})
	}
}

// An export by pages has each outage only on the page where it begins.
func TestAnOutageThatOutlastsLeadersIsWholeWhereItBegins(t *testing.T) {
	g := newGroup(t, 1)
	for term := range 3 {
		batch := NewBatch(newYear.Add(time.Duration(term)*time.Hour + time.Minute))
		seen := fleetapi.Period{From: batch.From(), To: batch.From().Add(59 * time.Minute)}
		batch.AddOutage(&fleetapi.Outage{Period: seen, Site: "Pier", Fault: "down", Lasts: term < 2})
		batch.AddOutage(&fleetapi.Outage{Period: seen, Site: "Quay", Fault: "down"})
		g.write(0, batch, 59*time.Minute)
	}
	found, err := g.voters[0].Outages(t.Context(), fleetapi.Search{Period: fleetapi.Period{From: newYear, To: newYear.Add(30 * time.Minute)}})
	require.NoError(t, err)
	began := newYear.Add(time.Minute)
	require.Equal(t, []fleetapi.Outage{
		{Period: fleetapi.Period{From: began, To: g.now}, Site: "Pier", Fault: "down"},
		{Period: fleetapi.Period{From: began, To: newYear.Add(time.Hour)}, Site: "Quay", Fault: "down"},
	}, found.Rows)
}
