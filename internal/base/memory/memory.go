// Package memory keeps a process within the memory that it may use. The kernel ends one that goes
// beyond without a word, and Go's collector by itself lets the heap grow to twice what is in use.
package memory

import (
	"context"
	"fmt"
	"math"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"velmora.example/roadside.git/internal/base/pause"
)

const (
	// The collector works harder to stay under collectAt of the limit. At giveUpAt it has failed to, and the
	// rest is for the program's code and for what is allocated between two looks.
	collectAt, giveUpAt = 0.8, 0.9
	// lookEvery is the time in which a few cores can touch about 50 MB.
	lookEvery = 5 * time.Millisecond
)

// Limit is the bytes of memory that a process may use.
type Limit int64

// OfProcess gives the limit of this process's container or service, or else the machine's memory.
func OfProcess() Limit {
	limit := uint64(math.MaxInt64)
	for _, source := range []memlimit.Provider{memlimit.FromCgroup, memlimit.FromSystem} {
		bytes, err := source()
		if err == nil { // Otherwise it sets no limit.
			limit = min(limit, bytes)
		}
	}
	return Limit(limit)
}

// TellCollector has garbage collected before it outgrows the limit. A lower GOMEMLIMIT stands.
func (l Limit) TellCollector() {
	debug.SetMemoryLimit(min(l.part(collectAt), debug.SetMemoryLimit(-1)))
}

// Spare gives the bytes that further work can keep in use, beside what survived the last collection.
func (l Limit) Spare() int64 {
	live := read("/gc/heap/live:bytes") + read("/memory/classes/heap/stacks:bytes")
	return max(l.part(collectAt)-live, 0)
}

// Watch returns an error when the process is about to outgrow the limit, and nil when ctx ends.
func (l Limit) Watch(ctx context.Context) error {
	for pause.For(ctx, lookEvery) {
		if read("/memory/classes/total:bytes")-read("/memory/classes/heap/released:bytes") > l.part(giveUpAt) {
			return fmt.Errorf("this needs more than the %.2f GB of memory that it may use here", float64(l)/1e9)
		}
	}
	return nil
}

func (l Limit) part(share float64) int64 { return int64(share * float64(l)) }

func read(metric string) int64 {
	sample := []metrics.Sample{{Name: metric}}
	metrics.Read(sample)
	return int64(sample[0].Value.Uint64())
}
