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
)

// TrimGarbage has a large heap with few pointers grow by as little as half between collections, until ctx ends. Such a
// heap is cheap to collect. A GOGC that is set stands.
func TrimGarbage(ctx context.Context) {
	for percent := 100; os.Getenv("GOGC") == "" && pause.For(ctx, time.Second); {
		next := garbagePercent(read("/gc/heap/live:bytes"), read("/gc/scan/total:bytes"))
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
