// Package thrift sets Go's runtime for a small machine, and a program that wakes often to do little.
// journal/router.md has what each setting gains.
package thrift

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"syscall"
	"time"

	"velmora.example/roadside.git/internal/base/pause"
)

const (
	// UsualSlack is for SlackenTimers. No deadline of the product notices it.
	UsualSlack = time.Millisecond
	// reviewEvery is how soon the process follows a change of load.
	reviewEvery = 500 * time.Millisecond
	// It takes another core when it keeps its own busier than busyShare, and gives one up when the rest would be
	// less busy than calmShare. Each core beyond what it needs only has threads wake each other.
	busyShare, calmShare = 0.7, 0.35
	// Under idleShare of a core, it follows only with its other chores.
	idleShare = 0.02
	// leastGarbage is in percent of the heap.
	leastGarbage = 10
)

// Config says what the process may take.
type Config struct {
	// Cores is the most that it uses.
	Cores int
	// Garbage is the bytes that may pile up between two collections, or a tenth of the heap if that is more.
	Garbage int64
}

// Start holds the process to what it needs, until ctx ends. It must come before any call to a disk that may be left behind.
func (c Config) Start(ctx context.Context) {
	SlackenTimers(UsualSlack)
	go c.keep(ctx)
}

func (c Config) keep(ctx context.Context) {
	most := min(runtime.GOMAXPROCS(0), c.Cores)
	cores, garbage := 1, leastGarbage
	runtime.GOMAXPROCS(cores)
	debug.SetGCPercent(garbage)
	used, at := cpuTime(), time.Now()
	for every := reviewEvery; pause.For(ctx, pause.OnGrid(every, every)); {
		usedBefore, atBefore := used, at
		used, at = cpuTime(), time.Now()
		busy := (used - usedBefore).Seconds() / at.Sub(atBefore).Seconds()
		cores = change(cores, min(coresFor(busy, cores), most), runtime.GOMAXPROCS)
		garbage = change(garbage, c.garbagePercent(liveHeap()), debug.SetGCPercent)
		every = reviewEvery
		if busy < idleShare {
			every = time.Second
		}
	}
}

// change sets a value only if it is new, since that stops the world.
func change(old, next int, set func(int) int) int {
	if next != old {
		set(next)
	}
	return next
}

// coresFor gives the cores to use next, after so many of the present ones were kept busy.
func coresFor(busy float64, cores int) int {
	switch {
	case busy > busyShare*float64(cores):
		return cores + 1
	case busy < calmShare*float64(cores-1):
		return cores - 1
	}
	return cores
}

// garbagePercent moves in steps.
func (c Config) garbagePercent(live int64) int {
	percent := int(min(100*c.Garbage/max(live, 1), 100))
	return max(percent/leastGarbage, 1) * leastGarbage
}

func liveHeap() int64 {
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(sample)
	return int64(sample[0].Value.Uint64())
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for an unknown subject.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
