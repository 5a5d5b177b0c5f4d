package main

import (
	"context"
	"log/slog"
	"syscall"
	"time"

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
	// trials are published and retired to measure that. Their numbers are beyond any night's.
	trials, firstTrial = 500, 9_000_000
)

// year runs each night's commands on titles of one chunk, and compares what the nodes cost after the first and the last.
func (b *bench) year(ctx context.Context) {
	c, clips := b.newCluster(ctx, "year"), newFilms(1, 1)
	live, passed := shelf{0, b.titles}, 0
	var working time.Duration
	nightsUpTo := func(last int) func() {
		return func() {
			for passed < last {
				began := time.Now()
				c.publishAll(ctx, clips, shelf{live.end, live.end + b.nightly})
				c.retireAll(ctx, shelf{live.first, live.first + b.nightly})
				live = shelf{live.first + b.nightly, live.end + b.nightly}
				working += time.Since(began)
				passed++
				slog.Info("a night has passed", "night", passed, "cpu_s", int(c.cpuSeconds()))
			}
		}
	}
	c.longAgo(ctx, func() { c.publishAll(ctx, clips, live) })
	c.thisWeek(ctx, nightsUpTo(1))
	first := b.costs(ctx, c, clips, live, shelf{firstTrial, firstTrial + trials})
	c.longAgo(ctx, nightsUpTo(b.nights-7))
	c.thisWeek(ctx, nightsUpTo(b.nights))
	last := b.costs(ctx, c, clips, live, shelf{firstTrial + trials, firstTrial + 2*trials})
	b.note("commands", float64(3*b.nightly*passed))
	b.note("commands_per_s", float64(3*b.nightly*passed)/working.Seconds())
	worst := 0.0
	for name := range first {
		b.note("first_"+name, first[name])
		b.note("year_"+name, last[name])
		worst = max(worst, last[name]/first[name])
	}
	b.note("nights", float64(passed))
	b.note("year_over_first", worst)
}

// longAgo has work done by nodes for which a week is short, and lets them forget what they would after one: first the
// receipts, and then etcd's history, which takes up to twice as long again.
func (c *cluster) longAgo(ctx context.Context, work func()) {
	hurried := *c
	hurried.flags = []string{"--keep-receipts", shortWeek.String()}
	hurried.start(ctx, 0, 1, 2)
	c.running = hurried.running
	defer c.stop(syscall.SIGTERM)
	c.awaitHealed(ctx)
	work()
	pause.For(ctx, 5*shortWeek/2)
}

// thisWeek has work done whose receipts stay. Only etcd's history of it goes, as it does within the hour.
func (c *cluster) thisWeek(ctx context.Context, work func()) {
	defer c.stop(syscall.SIGTERM)
	c.start(ctx, 0, 1, 2)
	c.awaitHealed(ctx)
	work()
	c.stop(syscall.SIGTERM)
	c.longAgo(ctx, func() {})
}

func (c *cluster) retireAll(ctx context.Context, some shelf) {
	check(some.each(commandsAtOnce, func(film int) error { return retire(ctx, c.clientFor(film), film) }))
}

func (c *cluster) publishAll(ctx context.Context, clips films, some shelf) {
	var chunks []title.Object
	for film := some.first; film < some.end; film++ {
		chunks = append(chunks, chunkOf(film, 0, 0))
	}
	check(c.patient.Upload(ctx, chunks))
	check(some.each(commandsAtOnce, func(film int) error {
		draft, _ := clips.draft(film)
		return commit(ctx, c.clientFor(film), draft)
	}))
}

// costs gives the median start, and the processor time of idling and of a publish.
func (b *bench) costs(ctx context.Context, c *cluster, clips films, live, tried shelf) map[string]float64 {
	defer c.stop(syscall.SIGTERM)
	c.start(ctx, 0, 1, 2)
	c.awaitHealed(ctx)
	cpuOf := func(work func()) float64 {
		before := c.cpuSeconds()
		work()
		return c.cpuSeconds() - before
	}
	pause.For(ctx, 10*time.Second)
	costs := map[string]float64{"idle_cores": cpuOf(func() { pause.For(ctx, idleSpan) }) / idleSpan.Seconds() / nodes}
	costs["start_ms"] = c.viewDuring(ctx, live, func() { pause.For(ctx, 20*time.Second) }).whole.quantile(0.5)
	costs["publish_cpu_ms"] = 1e3 / trials * cpuOf(func() {
		check(tried.each(4, func(film int) error { return clips.publish(ctx, c.patient, film, b.perPack) }))
	})
	c.retireAll(ctx, tried)
	return costs
}
