package memory

import (
	"context"
	"os"
	"runtime/debug"
	"time"

	"velmora.example/roadside.git/internal/base/pause"
)

const (
	// leastGarbage leaves a small heap to Go's own rule.
	leastGarbage = 256 << 20
	// garbagePerScanned bounds the collector's work for each byte that is allocated.
	garbagePerScanned = 3
	// garbagePerStack is about half a megabyte for each connection, up to mostGarbage times what is in use.
	garbagePerStack, mostGarbage = 96, 4
)

// TrimGarbage has a large heap with few pointers grow by as little as half between collections, until ctx ends. Such a
// heap is cheap to collect. One with a crowd of goroutines is dear, and grows by more than usual. A GOGC that is set stands.
func TrimGarbage(ctx context.Context) {
	for percent := 100; os.Getenv("GOGC") == "" && pause.For(ctx, time.Second); {
		live := read("/gc/heap/live:bytes")
		next := max(garbagePercent(live, read("/gc/scan/total:bytes")), crowdPercent(live, read("/gc/scan/stack:bytes")))
		if next != percent { // Setting it stops the world.
			percent = next
			debug.SetGCPercent(percent)
		}
	}
}

// garbagePercent moves in steps of 10.
func garbagePercent(live, scanned int64) int {
	tenths := 10 * max(leastGarbage, garbagePerScanned*scanned) / max(live, 1)
	return 10 * int(min(max(tenths, 5), 10))
}

// crowdPercent is 0 without a crowd. Each goroutine that wakes during a collection must help with it, so a process
// with thousands of connections all but stands still until it ends.
func crowdPercent(live, stacks int64) int {
	return 100 * int(min(garbagePerStack*stacks/max(live, leastGarbage), mostGarbage))
}
