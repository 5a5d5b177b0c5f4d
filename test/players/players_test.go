package players_test

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"velmora.example/roadside.git/internal/base/browsertest"
	"velmora.example/roadside.git/internal/lab/screen"
	"velmora.example/roadside.git/tablet"
)

var (
	full    = flag.Bool("full", false, "ride the long roads, and hold the tablet to the waits of a direct player")
	only    = flag.String("roads", "", "the long roads to ride, with commas between them (default all)")
	verbose = flag.Bool("transfers", false, "log each tablet's transfers and handovers")
)

type span struct{ from, until time.Duration }

// An act is what the passenger does at a time: a seek, or else a pause.
type act struct {
	at, pause time.Duration
	seek      float64
}

// A road is one case. Its times count from the moment that the title is opened.
type road struct {
	name              string
	form              *form
	length            time.Duration
	mbps, fallTo      float64
	fallAt, restartAt time.Duration
	tunnels           []span
	wifi              bool
	acts              []act
	// trace has cellular's Mbps in each second, if it was recorded.
	trace []float64
	// guests ride beside the unmodified players.
	guests []string
	// bus has two of each player share one vehicle's links, each with a title of its own.
	bus bool
	// unmatched is for a road on which a direct player may give up, or never start. The film has only to go on.
	unmatched bool
}

const s = time.Second

var seeksAndPause = []act{{at: 15 * s, seek: 130}, {at: 30 * s, seek: 41}, {at: 45 * s, seek: 66}, {at: 55 * s, pause: 45 * s}}

// longTunnel comes before there is a cushion, and outlasts both of Shaka's tries.
var longTunnel = []span{{5 * s, 30 * s}}

var longRoads = []road{
	{name: "steady", form: &plainTS, length: 100 * s, mbps: 12},
	{name: "falling", form: &plainTS, length: 120 * s, mbps: 12, fallAt: 20 * s, fallTo: 2},
	{name: "tunnels", form: &plainTS, length: 120 * s, mbps: 12, tunnels: []span{{20 * s, 28 * s}, {65 * s, 85 * s}}},
	{name: "seeks", form: &plainTS, length: 120 * s, mbps: 12, acts: seeksAndPause},
	{name: "patchy", form: &plainTS, length: 120 * s, mbps: 12, wifi: true},
	{name: "patchy-falling", form: &plainTS, length: 120 * s, mbps: 12, fallAt: 20 * s, fallTo: 2, wifi: true},
	{name: "patchy-tunnel", form: &plainTS, length: 120 * s, mbps: 12, tunnels: []span{{45 * s, 53 * s}}, wifi: true},
	{name: "patchy-seeks", form: &plainTS, length: 120 * s, mbps: 12, wifi: true, acts: seeksAndPause},
	{name: "bus", form: &plainTS, length: 120 * s, mbps: 12, wifi: true, bus: true},
	{name: "restart", form: &plainTS, length: 100 * s, mbps: 12, restartAt: 30 * s},
	{name: "one-rung", form: &oneRung, length: 100 * s, mbps: 12, tunnels: []span{{20 * s, 28 * s}}},
	{name: "long-tunnel", form: &plainTS, length: 60 * s, mbps: 12, tunnels: longTunnel, unmatched: true},
	{name: "long-tunnel-fmp4", form: &fragmented, length: 60 * s, mbps: 12, tunnels: longTunnel, unmatched: true},
	{name: "long-tunnel-encrypted", form: &encrypted, length: 60 * s, mbps: 12, tunnels: longTunnel, unmatched: true},
	{name: "long-tunnel-one-rung", form: &oneRung, length: 60 * s, mbps: 12, tunnels: longTunnel, unmatched: true},
	{name: "fmp4", form: &fragmented, length: 120 * s, mbps: 12, fallAt: 20 * s, fallTo: 2},
	{name: "early-fall", form: &fragmented, length: 40 * s, mbps: 12, fallAt: 6 * s, fallTo: 2, guests: []string{boldShaka}},
	{name: "encrypted", form: &encrypted, length: 120 * s, mbps: 12, fallAt: 20 * s, fallTo: 2},
	{name: "unaligned", form: &unaligned, length: 120 * s, mbps: 12, fallAt: 20 * s, fallTo: 2},
}

// The short roads fall before there is a cushion, so the rung must change at once.
var shortRoads = []road{
	{name: "ts", form: &plainTS, length: 40 * s, mbps: 12, fallAt: 6 * s, fallTo: 2},
	{name: "fmp4", form: &fragmented, length: 40 * s, mbps: 12, fallAt: 6 * s, fallTo: 2},
}

const (
	direct, throughTablet = "direct", "tablet"
	// stagger keeps the players from starting all at once, which would measure the machine.
	stagger = 700 * time.Millisecond
)

var ways = []string{direct, throughTablet}

func (r *road) seats() []string {
	if r.bus {
		return slices.Concat(stockPlayers, stockPlayers)
	}
	return slices.Concat(stockPlayers, r.guests)
}

func (r *road) inTunnels() (sum time.Duration) {
	for _, tunnel := range r.tunnels {
		sum += tunnel.until - tunnel.from
	}
	return sum
}

func TestStockPlayersDoNoWorseThroughTheTablet(t *testing.T) {
	roads, filmSeconds := shortRoads, 60
	if *full {
		roads, filmSeconds = slices.Clone(longRoads), 200
		roads = slices.DeleteFunc(roads, func(r road) bool { return *only != "" && !slices.Contains(strings.Split(*only, ","), r.name) })
	}
	titles, aps := map[*form]int{}, 2
	for _, r := range roads {
		titles[r.form] = max(titles[r.form], 1)
		if r.bus {
			titles[r.form] = len(r.seats())
		}
		if r.wifi {
			aps += apsPerRide * len(stockPlayers)
		}
	}
	town := startTown(t, aps, 0.2, filmSeconds, titles)
	var turns sync.Mutex
	for _, r := range roads {
		t.Run(r.name, func(t *testing.T) {
			t.Parallel()
			turns.Lock()
			page := openPage(t)
			seen := map[string][]screen.Shown{direct: make([]screen.Shown, len(r.seats())), throughTablet: make([]screen.Shown, len(r.seats()))}
			var riding sync.WaitGroup
			vehicles := map[string]*vehicle{}
			for seat, player := range r.seats() {
				// Both ways set off together, once both are ready, so a pause of the machine costs them the same.
				var ready sync.WaitGroup
				ready.Add(len(ways))
				for _, way := range ways {
					if seat == 0 || !r.bus {
						vehicles[way] = parkedVehicle(t, &r)
						if r.wifi && way != direct {
							town.passAccessPoints(vehicles[way], 10*s, r.length)
						}
					}
					v, isReady := vehicles[way], sync.OnceFunc(ready.Done)
					riding.Go(func() {
						defer isReady()
						t.Run(way+" "+player, func(t *testing.T) {
							url := town.url(t, &r, v, way, seat)
							isReady()
							ready.Wait()
							v.setOff()
							seen[way][seat] = r.ride(t, page, player, url)
						})
					})
				}
				ready.Wait()
				time.Sleep(stagger)
			}
			turns.Unlock()
			riding.Wait()
			for seat, player := range r.seats() {
				for _, way := range ways {
					t.Logf("%-14s %-6s %-7s %v  loss %.3f", r.name, player, way, seen[way][seat], loss(seen[way][seat]))
				}
				ours := seen[throughTablet][seat]
				assert.Zero(t, ours.Skipped, "%s left out part of the film", player)
				if len(r.tunnels) > 0 {
					assert.Less(t, ours.Stalled, r.inTunnels().Seconds(), "%s did not go on after a tunnel", player)
				}
				if !r.unmatched {
					compare(t, player, ours, seen[direct][seat])
				}
			}
		})
	}
}

func (town *town) url(t testing.TB, r *road, v *vehicle, way string, seat int) string {
	if way == direct {
		return town.direct(t, v, r.form)
	}
	if !r.bus {
		seat = 0
	}
	return town.throughTablet(t, v, r) + tablet.TitlePath(fmt.Sprint(r.form.name, seat))
}

// ride plays a title for the road's length.
func (r *road) ride(t testing.TB, page *browsertest.Browser, player, url string) screen.Shown {
	began, legs := time.Now(), []screen.Leg{{From: unixNow()}}
	playing := start(t, page, player, url)
	for _, a := range r.acts {
		time.Sleep(time.Until(began.Add(a.at)))
		legs[len(legs)-1].Until = unixNow()
		if a.pause == 0 {
			legs = append(legs, screen.Leg{From: unixNow(), Position: a.seek})
			playing.seek(a.seek)
			continue
		}
		playing.pause(true)
		time.Sleep(a.pause)
		legs = append(legs, screen.Leg{From: unixNow(), Position: math.NaN()})
		playing.pause(false)
	}
	time.Sleep(time.Until(began.Add(r.length)))
	legs[len(legs)-1].Until = unixNow()
	return ladder.Judge(playing.finish(), legs)
}

var ladder = screen.Ladder{Heights: heights, Pictures: []float64{1, 2.0 / 3, 1.0 / 3, 0}, ChunkS: chunkSeconds}

// loss counts a second of stall as one chunk's picture.
func loss(s screen.Shown) float64 {
	waited := s.Stalled + s.Seeks + max(s.Start-2, 0)
	return (s.Lost + waited*chunkSeconds) / (s.Played + waited)
}

// compare leaves the start to the long form, since a busy machine changes it.
func compare(t testing.TB, player string, ours, theirs screen.Shown) {
	// A position is sampled every 0.1 s, and moves in frames of 0.1 s.
	const sampling = 0.4
	assert.LessOrEqual(t, ours.Stalled+ours.Seeks, theirs.Stalled+theirs.Seeks+sampling, player)
	assert.LessOrEqual(t, loss(ours), loss(theirs)+0.02, player)
	if *full {
		assert.LessOrEqual(t, ours.Start, theirs.Start+1, player)
		return
	}
	assert.Greater(t, ours.Played, 25.0, player)
	assert.Positive(t, ours.Lost, "%s never showed a lower rung", player)
}
