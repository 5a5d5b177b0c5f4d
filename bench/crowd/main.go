// Command crowd measures an origin's useful work against the load that real tablets offer it, when it is short of processor time.
// bench/crowd.sh runs it.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"log/slog"
	"math"
	"os"
	"os/signal"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"velmora.example/roadside.git/internal/base/pause"
)

const (
	// step is the length of each rate while the capacity is sought, and calm that of the times before and after an overload.
	step, calm = 6 * time.Second, 10 * time.Second
	// calmLoad is the part of the capacity that is offered then.
	calmLoad = 0.5
)

// bench is one run. Its methods panic if the set-up fails.
type bench struct {
	city  *city
	crowd *crowd
	// rush is the length of each overload, and fault what happens half way through it.
	rush  time.Duration
	fault string
}

// An outcome is that of one overload. Rates are views a second.
type outcome struct {
	Times    float64 `json:"times"`
	Capacity float64 `json:"capacity"`
	Rush     sample  `json:"rush"`
	// Useful is the rate in the rush, as a part of the capacity.
	Useful float64 `json:"useful"`
	Before sample  `json:"before"`
	// After begins 10 s after the rush.
	After       sample  `json:"after"`
	ThroughSite sample  `json:"through_a_site"`
	PurgeS      float64 `json:"purge_s"`
	// Purged is false if the command failed.
	Purged      bool    `json:"purged"`
	ReleaseS    float64 `json:"release_s,omitzero"`
	LeadersLost int     `json:"leaders_lost"`
	SitesDown   int     `json:"sites_down"`
	// LoadAverage is the whole machine's.
	LoadAverage string `json:"load_average"`
}

func main() {
	c, b := new(city), new(bench)
	flag.StringVar(&c.roadside, "roadside", "roadside", "the program to measure, with roadside-ap beside it")
	flag.StringVar(&c.dir, "dir", ".", "an empty folder")
	flag.IntVar(&c.port, "port", 17420, "the first of twenty")
	flag.StringVar(&c.core, "core", "0", "the core that the origin's three nodes share")
	loops := flag.Int("loops", 9, "busy loops on that core, which make the origin small enough for one machine to overload")
	times := flag.String("times", "2 4 10", "the overloads, as multiples of the capacity")
	capacity := flag.Float64("capacity", 0, "views a second, in place of a search for it")
	kept := flag.Int("kept", 0, "tablets that share all views and keep their connections; with 0, each view has a new tablet")
	flag.DurationVar(&b.rush, "rush", 20*time.Second, "the length of each overload")
	flag.StringVar(&b.fault, "fault", "", "kill (a voter that does not lead) or release, in each overload")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	report := slog.New(slog.NewTextHandler(os.Stderr, nil))
	slog.SetDefault(slog.New(slog.DiscardHandler)) // Each tablet would tell its troubles.
	debug.SetGCPercent(400)                        // The tablets must not run short of processor time themselves.

	c.build(ctx, len(strings.Fields(*times)))
	b.city, b.crowd = c, newCrowd(ctx, c, *kept)
	c.starve(ctx, *loops)
	if *capacity == 0 {
		*capacity = b.findCapacity(ctx, report)
	}
	for i, multiple := range strings.Fields(*times) {
		check(json.NewEncoder(os.Stdout).Encode(b.overload(ctx, i, must(strconv.ParseFloat(multiple, 64)), *capacity)))
	}
}

// findCapacity raises the load until the origin falls behind, and gives the most that it did.
func (b *bench) findCapacity(ctx context.Context, report *slog.Logger) (capacity float64) {
	for rate := 30.0; ctx.Err() == nil; rate *= 1.25 {
		s := b.crowd.offer(ctx, rate, step)
		report.Info("seeking the capacity", "offered", s.Offered, "opened", s.Opened, "p50_s", s.P50S)
		capacity = max(capacity, s.Opened)
		if s.Opened < 0.85*s.Offered {
			break
		}
	}
	b.crowd.offer(ctx, calmLoad*capacity, calm)
	return capacity
}

func (b *bench) overload(ctx context.Context, number int, times, capacity float64) outcome {
	o := outcome{Times: times, Capacity: capacity, Before: b.crowd.offer(ctx, calmLoad*capacity, calm)}
	lost, follower := b.city.leadersLost(), b.city.follower(ctx)
	watching, stopWatching := context.WithCancel(ctx)
	var beside sync.WaitGroup
	beside.Go(func() { o.SitesDown = b.city.mostSitesDown(watching) })
	beside.Go(func() { o.ThroughSite = b.crowd.throughSite(ctx, b.rush) })
	beside.Go(func() {
		pause.For(ctx, b.rush/2)
		switch b.fault {
		case "kill":
			b.city.killVoter(follower)
		case "release":
			beside.Go(func() { o.ReleaseS, _ = timed(func() error { return b.city.release(ctx, number) }) })
		}
		o.PurgeS, o.Purged = timed(func() error { return b.city.command(ctx, "purge", doomed(number)).Run() })
	})
	o.Rush = b.crowd.offer(ctx, times*capacity, b.rush)
	o.Useful, o.LoadAverage = round(o.Rush.Opened/capacity), strings.Fields(string(must(os.ReadFile("/proc/loadavg"))))[0]
	b.crowd.offer(ctx, calmLoad*capacity, calm)
	o.After = b.crowd.offer(ctx, calmLoad*capacity, calm)
	stopWatching()
	beside.Wait()
	o.LeadersLost = b.city.leadersLost() - lost
	if b.fault == "kill" {
		b.city.startVoter(ctx, follower)
		b.city.run(ctx, "nodes", "--wait")
	}
	return o
}

func timed(work func() error) (seconds float64, worked bool) {
	began := time.Now()
	err := work()
	return round(time.Since(began).Seconds()), err == nil
}

// quantile gives 0 for no values.
func quantile(values []time.Duration, q float64) float64 {
	if len(values) == 0 {
		return 0
	}
	return round(slices.Sorted(slices.Values(values))[int(q*float64(len(values)-1))].Seconds())
}

func round(value float64) float64 { return math.Round(value*100) / 100 }

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}
