package main

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/media/title"
)

// atTheCatalogue measures an origin that has the catalogue and one night's films.
func (b *bench) atTheCatalogue(ctx context.Context, films films, phases string) {
	c, all := b.newCluster(ctx, "catalogue", b.port), shelf{0, b.titles + b.nightly}
	defer c.stop(syscall.SIGKILL)
	b.fill(ctx, c, films, all)
	b.note("chunks", float64(all.end*films.chunks()))
	c.start(ctx, 0, 1, 2)
	c.awaitHealed(ctx)
	if strings.Contains(phases, "restart") {
		b.restart(ctx, c, all)
	}
	backUp := func(name string) {
		if strings.Contains(phases, "backup") {
			began := time.Now()
			check(c.command(ctx, "backup", "saved").Run())
			b.note(name, time.Since(began).Seconds())
		}
	}
	if strings.Contains(phases, "night") {
		backUp("first_backup_s")
		b.night(ctx, c, films, all)
		backUp("nightly_backup_s")
	}
	c.stop(syscall.SIGKILL)
	for node := range nodes {
		check(os.RemoveAll(c.folder(node)))
	}
}

// fill publishes to a lone node, and salvages that as the first of three. The others get links to its files, which
// takes a third of the time and the room.
func (b *bench) fill(ctx context.Context, c *cluster, films films, all shelf) {
	lone := *c
	lone.addresses = c.addresses[:1]
	defer lone.stop(syscall.SIGKILL)
	lone.start(ctx, 0)
	client := originapi.New(lone.addresses, c.operator, originapi.Options{Patience: longestWait})
	check(all.each(4*runtime.GOMAXPROCS(0), func(film int) error {
		draft, objects := films.draft(film)
		for batch := range slices.Chunk(objects, b.perPack) {
			if err := client.Upload(ctx, batch); err != nil {
				return err
			}
		}
		if film%1000 == 0 {
			slog.Info("publishing the catalogue", "film", film)
		}
		return commit(ctx, client, draft)
	}))
	await(ctx, "the lone node is healed", func() bool { return must(client.Nodes(ctx))[0].Healed })
	lone.stop(syscall.SIGTERM)
	check(c.command(ctx, "salvage", "--data", c.folder(0)).Run())
	for node := 1; node < nodes; node++ {
		for _, name := range []string{"titles", origin.OutlinesName, origin.IndexName} {
			share(filepath.Join(c.folder(0), name), filepath.Join(c.folder(node), name))
		}
	}
}

// share links the files that nothing here rewrites, and copies the rest.
func share(from, to string) {
	files, _ := os.ReadDir(from) // Release 04da27c has only packs.
	check(os.MkdirAll(to, 0o700))
	for _, file := range files {
		source, target := filepath.Join(from, file.Name()), filepath.Join(to, file.Name())
		if filepath.Base(from) == origin.IndexName && filepath.Ext(source) != ".sst" {
			check(os.WriteFile(target, must(os.ReadFile(source)), 0o600))
		} else {
			check(os.Link(source, target))
		}
	}
}

// restart kills one node and times its return. It then does so with all, since only then must such a node lead.
func (b *bench) restart(ctx context.Context, c *cluster, all shelf) {
	tablet := originapi.New(c.addresses[2:], c.tablet, originapi.Options{})
	serves := func() bool {
		return errors.Join(c.startView(ctx, tablet, all.first), c.startView(ctx, tablet, all.end-1)) == nil
	}
	check(c.running[2].Process.Kill())
	_ = c.running[2].Wait() // It was killed.
	began := time.Now()
	c.start(ctx, 2)
	await(ctx, "the node serves", serves)
	b.note("one_serves_s", time.Since(began).Seconds())
	c.awaitHealed(ctx)
	b.note("healed_s", time.Since(began).Seconds())
	peak := c.peakGB()

	c.stop(syscall.SIGKILL)
	began = time.Now()
	c.start(ctx, 0, 1, 2)
	await(ctx, "the node serves", serves)
	await(ctx, "a node leads", func() bool { return c.command(ctx, "release", "hold").Run() == nil })
	b.note("ready_s", time.Since(began).Seconds())
	c.awaitHealed(ctx)
	b.note("all_healed_s", time.Since(began).Seconds())
	b.note("resident_gb", max(peak, c.peakGB()))
}

// night publishes new films while it withdraws and purges the oldest, all at once, and lasts until their chunks are gone.
func (b *bench) night(ctx context.Context, c *cluster, films films, all shelf) {
	old, kept, added := shelf{0, b.nightly}, shelf{b.nightly, all.end}, shelf{all.end, all.end + b.nightly}
	byDay := c.viewDuring(ctx, kept, func() { pause.For(ctx, time.Minute) })
	var failed atomic.Int64
	count := func(err error) error {
		if err != nil {
			slog.Warn("a command failed", "error", err)
			failed.Add(1)
		}
		return nil
	}
	began := time.Now()
	var purgeTook time.Duration
	byNight := c.viewDuring(ctx, kept, func() {
		var publishing sync.WaitGroup
		publishing.Go(func() {
			check(added.each(2, func(film int) error { return count(films.publish(ctx, c.impatient, film, b.perPack)) }))
		})
		check(old.each(1, func(film int) error { return count(retire(ctx, c.impatient, film)) }))
		for film := old.first; film < old.end; film++ {
			await(ctx, "the purged chunks are gone", func() bool {
				return len(must(c.patient.Missing(ctx, []title.Hash{chunkOf(film, 0, 0).Hash}))) == 1 || failed.Load() > 0
			})
		}
		purgeTook = time.Since(began)
		publishing.Wait()
	})
	b.note("night_s", time.Since(began).Seconds())
	b.note("purge_s", purgeTook.Seconds())
	c.awaitHealed(ctx)
	check(shelf{kept.first, added.end}.each(4, func(film int) error { return count(c.startView(ctx, c.impatient, film)) }))
	b.note("failed_in_night", float64(int(failed.Load())+byNight.failed))
	b.note("day_start_p99_ms", byDay.whole.quantile(0.99))
	b.note("night_start_p99_ms", byNight.whole.quantile(0.99))
	b.note("day_lookup_p99_ms", byDay.lookup.quantile(0.99))
	b.note("night_lookup_p99_ms", byNight.lookup.quantile(0.99))
	b.note("night_over_day_p99", byNight.whole.quantile(0.99)/byDay.whole.quantile(0.99))
	b.note("night_resident_gb", c.peakGB())
}
