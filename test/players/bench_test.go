package players_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/lab/screen"
	"velmora.example/roadside.git/internal/scenario"
)

var (
	traces    = flag.String("traces", "", "a `pattern` of files that each have a road's cellular Mbps, a line for each second")
	unmixed   = flag.Bool("unmixed", false, "have the players of licensed films choose the rungs themselves")
	diskGB    = flag.Float64("disk-gb", 0.2, "each access point's disk on their road: at 0.01 nearly every chunk is relayed")
	traceForm = flag.String("form", asCut.name, "the film's form on those roads: cut, ts or unaligned")
)

// tally has what each ride showed, by a name of the benchmark's choice.
type tally struct {
	riding sync.WaitGroup
	mu     sync.Mutex
	shown  map[string][]screen.Shown
}

func (y *tally) add(b *testing.B, name, detail string, ride func() screen.Shown) {
	y.riding.Go(func() {
		shown := ride()
		fmt.Fprintf(b.Output(), "%-18s %-10s %v  loss %.3f\n", name, detail, shown, loss(shown))
		y.mu.Lock()
		defer y.mu.Unlock()
		y.shown[name] = append(y.shown[name], shown)
	})
	time.Sleep(stagger)
}

// report waits for the rides, and gives their stalls in all, and their mean start and loss.
func (y *tally) report(b *testing.B) {
	y.riding.Wait()
	for name, rides := range y.shown {
		var start, stalled, lost float64
		for _, shown := range rides {
			start, stalled, lost = start+shown.Start, stalled+shown.Stalled, lost+loss(shown)
		}
		b.ReportMetric(start/float64(len(rides)), name+"_start_s")
		b.ReportMetric(stalled, name+"_stalled_s")
		b.ReportMetric(lost/float64(len(rides)), name+"_loss")
	}
}

// BenchmarkTraces rides recorded roads, all at once, directly and through a tablet that meets no access point.
func BenchmarkTraces(b *testing.B) {
	files, err := filepath.Glob(*traces)
	require.NoError(b, err)
	require.NotEmpty(b, files, "give -traces, as bench/players.sh does")
	film := map[string]*form{asCut.name: &asCut, plainTS.name: &plainTS, unaligned.name: &unaligned}[*traceForm]
	var roads []*road
	for _, file := range files {
		text, err := os.ReadFile(file)
		require.NoError(b, err)
		r := &road{name: filepath.Base(file), form: film}
		for line := range strings.FieldsSeq(string(text)) {
			mbps, err := strconv.ParseFloat(line, 64)
			require.NoError(b, err)
			r.trace, r.length = append(r.trace, mbps), r.length+s
		}
		r.mbps = r.trace[0]
		roads = append(roads, r)
	}
	const readAhead = 60
	town, rides := startTown(b, 2, 0.2, len(roads[0].trace)+readAhead, map[*form]int{film: 1}), tally{shown: map[string][]screen.Shown{}}
	page := openPage(b)
	for _, r := range roads {
		for _, player := range []string{hlsJS, shaka, media3} {
			for _, way := range ways {
				address := town.url(b, r, newVehicle(b, r), way, 0)
				rides.add(b, player+"_"+way, r.name, func() screen.Shown { return r.ride(b, page, player, address) })
			}
		}
	}
	rides.report(b)
}

// BenchmarkLicensed rides one road with a clear film and with two under cbcs. Each has a town to itself, and so the same
// plan. The tablets are told of no licence server, so a licence can come only through an access point.
func BenchmarkLicensed(b *testing.B) {
	tunnel := span{60 * s, 90 * s}
	players, page, rides := []string{hlsJS, shaka}, openPage(b), tally{shown: map[string][]screen.Shown{}}
	towns := map[*form]*town{}
	for _, film := range []*form{&fragmented, &oneKey, &ownKeys} {
		towns[film] = startTown(b, apsPerRide*len(players), *diskGB, 200, map[*form]int{film: 1})
	}
	for _, player := range players {
		for film, town := range towns {
			r := &road{form: film, length: 130 * s, mbps: 2.5, tunnels: []span{tunnel}}
			v := newVehicle(b, r)
			town.passAccessPoints(v, 0, r.length)
			zero := v.trip.Contacts[0].Enter
			v.trip.Contacts = slices.DeleteFunc(v.trip.Contacts, func(c scenario.Contact) bool {
				at := time.Duration(c.Enter-zero) * s
				return tunnel.from <= at && at < tunnel.until
			})
			address := town.url(b, r, v, throughTablet, 0)
			if *unmixed {
				address = strings.Replace(address, "index.m3u8", "published.m3u8", 1)
			}
			rides.add(b, player+"_"+film.name, "", func() screen.Shown { return r.ride(b, page, player, address) })
		}
		rides.riding.Wait()
	}
	rides.report(b)
}
