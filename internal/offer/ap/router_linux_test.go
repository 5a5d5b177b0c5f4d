package ap

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/offer/disk"
	"velmora.example/roadside.git/internal/offer/store"
)

// A quarter or a tenth of a server's core stands in for a router's few slow ones.
const quarterCore, tenthCore, unlimited = 0.25, 0.1, 0

// BenchmarkRouter measures what an access point process does with little processor time. bench/router.sh runs it.
func BenchmarkRouter(b *testing.B) {
	enterNamespace(b)
	c := newCity(b, oneRendition)
	idle := func(context.Context) {}
	b.Run("nginx", func(b *testing.B) {
		nginx, address := c.nginx(b)
		defer shapeRadio(b, address)()
		seen := (&load{viewers: carried, latest: 8, plain: address}).run(b, c, nginx, idle)
		report(b, "nginx", seen)
	})
	for _, run := range []struct {
		name    string
		viewers int
		cores   float64
	}{{"full", carried, unlimited}, {"crowd", 250, quarterCore}, {"tenth", carried, tenthCore}, {"jam", 570, tenthCore}} {
		b.Run(run.name, func(b *testing.B) {
			defer c.startAsRouter(b, run.cores)()
			report(b, run.name, (&load{viewers: run.viewers, latest: 8}).run(b, c, c.process, idle))
			b.ReportMetric(c.peakMB(), run.name+"_peak_mb")
		})
	}
	b.Run("shortage", func(b *testing.B) {
		defer c.startAsRouter(b, unlimited)()
		l := &load{viewers: 250, latest: 8}
		l.run(b, c, c.process, func(ctx context.Context) { b.ReportMetric(l.recovery(ctx, b, c), "recovery_s") })
	})
	b.Run("32-bit", func(b *testing.B) {
		c.binary = buildAP(b, "386")
		defer c.startAsRouter(b, unlimited)()
		report(b, "bits32", (&load{viewers: carried, latest: 8}).run(b, c, c.process, idle))
	})
	for _, run := range []struct {
		name, architecture string
		cores              float64
	}{{"disk", runtime.GOARCH, unlimited}, {"disk32", "386", quarterCore}} {
		b.Run(run.name, func(b *testing.B) {
			c.binary = buildAP(b, run.architecture)
			defer c.startAsRouter(b, run.cores)()
			report(b, run.name, (&load{viewers: carried, latest: 8}).run(b, c, c.process, c.slowDisk(b)))
		})
	}
}

// slowDisk holds the process's reads to a cheap card's rate. Its result keeps the chunks out of the kernel's cache.
func (c *city) slowDisk(b *testing.B) func(context.Context) {
	const bytesASecond, cachedFor = 35_000_000, 2 * time.Second
	group := os.Getenv("ROADSIDE_DISK_CGROUP")
	device, err := exec.CommandContext(b.Context(), "sh", "-c",
		`lsblk --inverse --noheadings --list --output MAJ:MIN "$(findmnt --noheadings --output SOURCE --target "$0")" | tail -n 1`, c.dir).Output()
	require.NoError(b, err)
	limit, form := "io.max", "%s rbps=%d"
	if _, err := os.Stat(filepath.Join(group, limit)); err != nil {
		limit, form = "blkio.throttle.read_bps_device", "%s %d"
	}
	require.NoError(b, os.WriteFile(filepath.Join(group, limit), fmt.Appendf(nil, form, bytes.TrimSpace(device), bytesASecond), 0))
	require.NoError(b, os.WriteFile(filepath.Join(group, "cgroup.procs"), []byte(strconv.Itoa(c.process.Process.Pid)), 0))
	folder, err := disk.OpenDir(filepath.Join(c.dir, "store"))
	require.NoError(b, err)
	chunks, err := folder.Open(store.DataName)
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, chunks.Close()) })
	chunks.Uncache()
	return func(ctx context.Context) {
		for pause.For(ctx, cachedFor) {
			chunks.Uncache()
		}
	}
}

// BenchmarkRouterRelease measures the memory that the fullest share takes in a release, beside a jam that relays too.
func BenchmarkRouterRelease(b *testing.B) {
	enterNamespace(b)
	c := newCity(b, crowdedLadders)
	defer c.startAsRouter(b, quarterCore)()
	seen := (&load{viewers: 570, latest: 8, relayShare: 0.2}).run(b, c, c.process, func(ctx context.Context) {
		for ctx.Err() == nil {
			c.followChain()
		}
	})
	report(b, "release", seen)
	b.ReportMetric(c.peakMB(), "release_peak_mb")
}

func report(b *testing.B, name string, seen outcome) {
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(seen.inTimeMbps, name+"_mbps")
	b.ReportMetric(seen.mbps, name+"_sent_mbps")
	b.ReportMetric(seen.msPerMB, name+"_ms_per_mb")
	b.ReportMetric(seen.verdictP99, name+"_verdict_p99_ms")
	b.ReportMetric(seen.requests, name+"_requests")
	b.ReportMetric(seen.withdrawn, name+"_withdrawn")
	b.ReportMetric(seen.dials, name+"_dials")
	b.ReportMetric(seen.joins, name+"_joins")
	b.ReportMetric(seen.failed, name+"_failed_contacts")
}

// startAsRouter starts the process behind a shaped radio. It has read each chunk once, as one that has run for a day has.
func (c *city) startAsRouter(b *testing.B, cores float64) (undo func()) {
	c.start(nil)
	client, err := c.dial()
	require.NoError(b, err)
	defer client.Close()
	for _, id := range c.full {
		r := request(id, false)
		r.From = fullChunk - 1
		delivery, err := client.Chunk(b.Context(), apapi.Ask{Record: c.record, Request: r})
		require.NoError(b, err)
		_, err = io.Copy(io.Discard, delivery)
		require.NoError(b, err)
		require.NoError(b, delivery.Close())
	}
	c.allow(b, cores)
	return shapeRadio(b, c.address)
}

// allow holds the process to a part of a core, in the control group that $ROADSIDE_CGROUP names.
func (c *city) allow(b *testing.B, cores float64) {
	// The kernel takes no quota under a millisecond, and a longer period would be a pause and not a slow processor.
	const period, leastQuota = 20_000, 1000
	group := os.Getenv("ROADSIDE_CGROUP")
	require.NotEmpty(b, group, "bench/router.sh makes a control group")
	set := func(file, value string) {
		require.NoError(b, os.WriteFile(filepath.Join(group, file), []byte(value), 0))
	}
	quota, length := int(cores*period), period
	if cores != unlimited && quota < leastQuota {
		quota, length = leastQuota, int(leastQuota/cores)
	}
	_, notSecondVersion := os.Stat(filepath.Join(group, "cpu.max"))
	switch {
	case notSecondVersion == nil && cores == unlimited:
		set("cpu.max", "max")
	case notSecondVersion == nil:
		set("cpu.max", strconv.Itoa(quota)+" "+strconv.Itoa(length))
	case cores == unlimited:
		set("cpu.cfs_quota_us", "-1")
	default:
		set("cpu.cfs_period_us", strconv.Itoa(length))
		set("cpu.cfs_quota_us", strconv.Itoa(quota))
	}
	set("cgroup.procs", strconv.Itoa(c.process.Process.Pid))
}

// recovery starves the process for some seconds, and gives the time from then until a second began in which it
// filled nine tenths of the radio. If none did, that is the time that was left.
func (l *load) recovery(ctx context.Context, b *testing.B, c *city) float64 {
	const starved, shortage, step, stepsASecond = 0.02, 6 * time.Second, 100 * time.Millisecond, 10
	c.allow(b, starved)
	pause.For(ctx, shortage)
	c.allow(b, unlimited)
	l.take()
	totals := []float64{0}
	for pause.For(ctx, step) {
		totals = append(totals, totals[len(totals)-1]+l.take().received)
		began := len(totals) - 1 - stepsASecond
		if began >= 0 && totals[len(totals)-1]-totals[began] >= 0.9*radioBytes {
			return float64(began) / stepsASecond
		}
	}
	return float64(len(totals)) / stepsASecond
}
