package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A job takes between leastCores and mostCores of the budget, whatever it computes.
	leastCores, mostCores = 0.4, 12
	// headroom is how much more than its mean a job takes, since it computes in bursts.
	headroom = 1.5
	// longestBurst is the seconds in which a job is taken to do its computing. Its record may be from a crowded machine.
	longestBurst = 60
	// pace is the time between looks at the machine.
	pace = 25 * time.Millisecond
)

// cores is the job's share of a budget.
func (j job) cores(budget float64) float64 {
	busy := j.expected.cpu / min(j.expected.wall, longestBurst)
	if computing.has(j.dir) { // It mostly gets what the others leave of their headroom.
		return min(max(busy/4, 1), budget/2)
	}
	return min(max(busy*headroom, leastCores), mostCores, budget)
}

// schedule runs all jobs, the longest first, and returns when they have ended. A job starts when the budget has room
// for it. Beyond a quarter of the budget, the machine must also have idle cores, since other programs may load it.
func schedule(ctx context.Context, jobs []job, budget float64, hasIdleCores func() bool, run func(job)) {
	slices.SortStableFunc(jobs, func(a, b job) int { return cmp.Compare(b.expected.wall, a.expected.wall) })
	var running sync.WaitGroup
	defer running.Wait()
	var taken atomic.Int64 // in thousandths of a core
	for _, j := range jobs {
		share := int64(1000 * j.cores(budget))
		for fits := false; !fits; {
			if time.Sleep(pace); ctx.Err() != nil {
				return
			}
			now := taken.Load()
			fits = now+share <= int64(1000*budget) && (now <= int64(250*budget) || hasIdleCores())
		}
		taken.Add(share)
		running.Go(func() {
			defer taken.Add(-share)
			run(j)
		})
	}
}

// watchIdleCores gives a function that says whether a quarter of this process's cores were lately idle.
func watchIdleCores(ctx context.Context) func() bool {
	var spare atomic.Bool
	go func() {
		for lastIdle, lastAll := coreTicks(); ctx.Err() == nil; {
			time.Sleep(8 * pace)
			idle, all := coreTicks()
			spare.Store(4*(idle-lastIdle) >= all-lastAll)
			lastIdle, lastAll = idle, all
		}
	}()
	return spare.Load
}

// coreTicks sums the time of the cores that this process may use. Work that gives way to others counts as idle.
// If the kernel doesn't say, both sums stay zero, and the budget alone decides.
func coreTicks() (idle, all int64) {
	var allowed unix.CPUSet
	_ = unix.SchedGetaffinity(0, &allowed)
	stat, _ := os.ReadFile("/proc/stat")
	for line := range strings.Lines(string(stat)) {
		var core int
		var user, nice, system, rest, disk, hard, soft int64
		_, err := fmt.Sscanf(line, "cpu%d %d %d %d %d %d %d %d", &core, &user, &nice, &system, &rest, &disk, &hard, &soft)
		if err == nil && !strings.HasPrefix(line, "cpu ") && allowed.IsSet(core) {
			idle += nice + rest + disk
			all += nice + rest + disk + user + system + hard + soft
		}
	}
	return idle, all
}
