package main

import (
	"context"
	"log/slog"
	"syscall"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/media/title"
)

const (
	// commandsAtOnce is as many as a client keeps connections for, to each node.
	commandsAtOnce = 32 * nodes
	// idleSpan is several of a node's slowest rounds.
	idleSpan = 100 * time.Second
	// trials are published and retired to measure that. Their numbers are beyond any night's.
	trials, firstTrial = 500, 9_000_000
)

// year runs each night's commands on titles of one chunk, and compares what the nodes cost after the first and the last.
func (b *bench) year(ctx context.Context) {
	c, clips := b.newCluster(ctx, "year"), newFilms(1, 1)
	live := shelf{0, b.titles}
	run := func(first, last int) {
		c.inside(ctx, func(etcd *clientv3.Client) {
			if first == 1 {
				c.publishAll(ctx, clips, live)
				passAWeek(ctx, etcd)
			}
			for night := first; night <= last; night++ {
				c.publishAll(ctx, clips, shelf{live.end, live.end + b.nightly})
				check(shelf{live.first, live.first + b.nightly}.each(commandsAtOnce, func(film int) error { return retire(ctx, c.clientFor(film), film) }))
				live = shelf{live.first + b.nightly, live.end + b.nightly}
				if night <= last-7 {
					passAWeek(ctx, etcd)
				}
				passAnHour(ctx, etcd, night == last)
				slog.Info("a night has passed", "night", night)
			}
		})
	}
	run(1, 1)
	first := b.costs(ctx, c, clips, live, shelf{firstTrial, firstTrial + trials})
	began := time.Now()
	run(2, b.nights)
	b.note("commands_per_s", float64(3*b.nightly*(b.nights-1))/time.Since(began).Seconds())
	last := b.costs(ctx, c, clips, live, shelf{firstTrial + trials, firstTrial + 2*trials})
	worst := 0.0
	for name := range first {
		b.note("first_"+name, first[name])
		b.note("year_"+name, last[name])
		worst = max(worst, last[name]/first[name])
	}
	b.note("nights", float64(b.nights))
	b.note("year_over_first", worst)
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
	check(tried.each(commandsAtOnce, func(film int) error { return retire(ctx, c.clientFor(film), film) }))
	return costs
}
