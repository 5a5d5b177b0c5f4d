// Package parallel spreads independent pieces of pure work over the processor's cores.
package parallel

import (
	"runtime"
	"sync"
	"sync/atomic"
)

var spared atomic.Int32

// mostSpared cores are enough for an origin node's part of the heartbeats and guides of four times the reference city.
const mostSpared = 4

// SpareCore has For leave half of the cores free from now on, or mostSpared, for a process that must also answer heartbeats.
func SpareCore() { spared.Store(int32(min(runtime.GOMAXPROCS(0)/2, mostSpared))) }

// For calls do for each i below n, in no set order, and returns when all calls have. For a result
// that does not depend on the number of cores, each call must write only what belongs to its i.
func For(n int, do func(i int)) {
	if n == 1 {
		do(0)
		return
	}
	var next atomic.Int64
	var wg sync.WaitGroup
	for range min(n, max(runtime.GOMAXPROCS(0)-int(spared.Load()), 1)) {
		wg.Go(func() {
			for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
				do(i)
			}
		})
	}
	wg.Wait()
}

// Map gives the results of For, in order.
func Map[T any](n int, do func(i int) T) []T {
	results := make([]T, n)
	For(n, func(i int) { results[i] = do(i) })
	return results
}
