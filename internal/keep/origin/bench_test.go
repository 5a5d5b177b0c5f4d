package origin_test

import (
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/keep/origin/origintest"
	send "velmora.example/roadside.git/internal/publish"
)

func quietCluster(b *testing.B) *origintest.Cluster {
	c := origintest.New(b, 3)
	for i := range c.Configs {
		c.Configs[i].Log = slog.New(slog.DiscardHandler)
	}
	c.StartAll()
	return c
}

// publishAll makes up titles, and sends them as the publish command does, several at once.
func publishAll(b *testing.B, c *origintest.Cluster, seed uint64, titles, chunks, chunkBytes, atOnce int) {
	var group errgroup.Group
	group.SetLimit(atOnce)
	for i := range titles {
		group.Go(func() error {
			p, err := send.Synthetic(fmt.Sprint("title ", i), seed, chunks, chunkBytes, 4)
			if err == nil {
				_, err = send.Send(b.Context(), c.Operator, p, 1, nil)
			}
			return err
		})
	}
	require.NoError(b, group.Wait())
}

// BenchmarkPublish sends to three nodes. The time includes making up and hashing the chunks.
func BenchmarkPublish(b *testing.B) {
	for _, size := range []struct {
		name                  string
		titles, chunks, bytes int
	}{{"3MB", 4, 125, 3_000_000}, {"12kB", 120, 1000, 12_000}} {
		b.Run(size.name, func(b *testing.B) {
			c := quietCluster(b)
			b.SetBytes(int64(size.titles * size.chunks * size.bytes))
			for seed := uint64(0); b.Loop(); seed++ {
				publishAll(b, c, seed, size.titles, size.chunks, size.bytes, 4)
			}
		})
	}
}

// BenchmarkCatalogue has the city's 8,000 titles of 1,111 chunks on three nodes. The chunks are
// tiny, but all different, so the manifests and the stores' indexes have their real size.
func BenchmarkCatalogue(b *testing.B) {
	const titles = 8000
	c, ctx := quietCluster(b), b.Context()
	publishAll(b, c, 1, titles, 1111, 16, 32)
	c.AwaitHealed()
	tablet := c.Client(c.Authority.Bundle)
	b.Run("list", func(b *testing.B) {
		latencies(b, 300, 2, func(int) error {
			_, err := c.Operator.Titles(ctx)
			return err
		})
	})
	b.Run("new view", func(b *testing.B) {
		latencies(b, 10_000, 8, func(i int) error {
			lookup, err := lookUp(ctx, c.Authority.Bundle, tablet, fmt.Sprint("title ", i*7919%titles))
			if err == nil {
				_, err = tablet.Manifest(ctx, lookup.Manifest)
			}
			return err
		})
	})
	b.Run("restart", func(b *testing.B) {
		c.Stop(0)
		before := heapMB()
		start := time.Now()
		c.StartAll()
		b.ReportMetric(time.Since(start).Seconds(), "s-to-serve")
		c.AwaitHealed()
		b.ReportMetric(time.Since(start).Seconds(), "s-to-check-all")
		b.ReportMetric(heapMB()-before, "MB-of-heap")
	})
}

func heapMB() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // Pools empty only at the second.
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc) / 1e6
}

func latencies(b *testing.B, calls, atOnce int, call func(int) error) {
	took := make([]time.Duration, calls)
	var group errgroup.Group
	group.SetLimit(atOnce)
	for i := range took {
		group.Go(func() error {
			defer func(start time.Time) { took[i] = time.Since(start) }(time.Now())
			return call(i)
		})
	}
	require.NoError(b, group.Wait())
	slices.Sort(took)
	b.ReportMetric(took[calls/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(took[calls*99/100].Seconds()*1e3, "p99-ms")
}
