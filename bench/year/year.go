package main

import (
	"context"
	"log/slog"
	"net/http"
	"sync"
	"syscall"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/media/title"
)

const (
	// commandsAtOnce is as many as a client keeps connections for, to each node.
	commandsAtOnce = 32 * nodes
	// shortWeek is how long the nodes keep the receipts of commands that are to count as over a week old.
	shortWeek = 15 * time.Second
	// idleSpan is several of a node's slowest rounds.
	idleSpan = 100 * time.Second
	// trials are published to measure that.
	trials = 3000
)

// aged is an origin that has been through some nights, with titles of one chunk.
type aged struct {
	*cluster
	name  string
	clips films
	live  shelf
	// nights counts those that have passed, whose commands took working.
	nights  int
	working time.Duration
}

// year compares an origin after its first night with one after a year. They are measured side by side, so that
// whatever else the machine does costs both alike.
func (b *bench) year(ctx context.Context) {
	clips, live := newFilms(1, 1), shelf{0, b.titles}
	young := &aged{cluster: b.newCluster(ctx, "first", b.port), name: "first", clips: clips, live: live}
	old := &aged{cluster: b.newCluster(ctx, "year", b.port+nodes), name: "year", clips: clips, live: live}
	var ageing sync.WaitGroup
	ageing.Go(func() { young.age(ctx, 1, b.nightly) })
	old.age(ctx, b.nights, b.nightly)
	ageing.Wait()
	commands := float64(3 * b.nightly * old.nights)
	b.note("nights", float64(old.nights))
	b.note("commands", commands)
	b.note("commands_per_s", commands/old.working.Seconds())

	for _, origin := range []*aged{young, old} {
		defer origin.stop(syscall.SIGTERM)
		origin.start(ctx, 0, 1, 2)
		origin.awaitHealed(ctx)
	}
	pause.For(ctx, 10*time.Second)
	worst := 0.0
	compare := func(name string, cost func(*aged, context.Context) float64) {
		var first float64
		var measuring sync.WaitGroup
		measuring.Go(func() { first = cost(young, ctx) })
		last := cost(old, ctx)
		measuring.Wait()
		b.note("first_"+name, first)
		b.note("year_"+name, last)
		worst = max(worst, last/first)
	}
	compare("idle_cores", (*aged).idleCores)
	compare("start_ms", (*aged).medianStart)
	compare("publish_cpu_ms", (*aged).publishCPU)
	b.note("year_over_first", worst)
}

// age publishes the catalogue, and gives every command of some nights. It leaves the nodes stopped.
func (a *aged) age(ctx context.Context, nights, nightly int) {
	passUpTo := func(last int) {
		for a.nights < last {
			a.passNight(ctx, nightly)
		}
	}
	a.longAgo(ctx, func() {
		a.publishAll(ctx, a.live)
		passUpTo(nights - 7)
	})
	a.during(ctx, func() { passUpTo(nights) })
	a.longAgo(ctx, func() {}) // The last week's receipts stay, and etcd's history of it goes.
}

// longAgo has work done by nodes for which a week is short. It waits until they have forgotten its receipts, and
// then etcd's history of those, which lasts up to twice as long again.
func (a *aged) longAgo(ctx context.Context, work func()) {
	a.flags = []string{"--keep-receipts", shortWeek.String()}
	a.during(ctx, func() {
		work()
		pause.For(ctx, 7*shortWeek/2)
	})
	a.flags = nil
}

func (a *aged) during(ctx context.Context, work func()) {
	defer a.stop(syscall.SIGTERM)
	a.start(ctx, 0, 1, 2)
	a.awaitHealed(ctx)
	work()
}

func (a *aged) passNight(ctx context.Context, nightly int) {
	began := time.Now()
	a.publishAll(ctx, shelf{a.live.end, a.live.end + nightly})
	oldest := shelf{a.live.first, a.live.first + nightly}
	check(oldest.each(commandsAtOnce, func(film int) error { return retire(ctx, a.clientFor(film), film) }))
	a.live = shelf{oldest.end, a.live.end + nightly}
	a.working += time.Since(began)
	a.nights++
	slog.Info("a night has passed", "origin", a.name, "night", a.nights)
}

func (a *aged) publishAll(ctx context.Context, some shelf) {
	var chunks []title.Object
	for film := some.first; film < some.end; film++ {
		chunks = append(chunks, chunkOf(film, 0, 0))
	}
	check(a.patient.Upload(ctx, chunks))
	check(some.each(commandsAtOnce, func(film int) error {
		draft, _ := a.clips.draft(film)
		err := commit(ctx, a.clientFor(film), draft)
		if wire.Status(err) == http.StatusFailedDependency { // A sweep took the upload for abandoned. A publisher sends it again.
			return a.clips.publish(ctx, a.clientFor(film), film, 1)
		}
		return err
	}))
}

func (a *aged) idleCores(ctx context.Context) float64 {
	before := a.cpuSeconds()
	pause.For(ctx, idleSpan)
	return (a.cpuSeconds() - before) / idleSpan.Seconds() / nodes
}

func (a *aged) medianStart(ctx context.Context) float64 {
	return a.viewDuring(ctx, a.live, func() { pause.For(ctx, 20*time.Second) }).whole.quantile(0.5)
}

// publishCPU is in milliseconds, of all the nodes together.
func (a *aged) publishCPU(ctx context.Context) float64 {
	before := a.cpuSeconds()
	check(shelf{a.live.end, a.live.end + trials}.each(4, func(film int) error { return a.clips.publish(ctx, a.patient, film, 1) }))
	return 1e3 * (a.cpuSeconds() - before) / trials
}
