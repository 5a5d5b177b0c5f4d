package ap

import (
	"io"
	"slices"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/apapi"
)

// frozenAfter is how long a sender may be silent before it is the first to make way.
const frozenAfter = 500 * time.Millisecond

// arrivals are the manifests that are on their way into memory. Each holds only the bytes that have come, so one
// that stalls keeps nobody out. Together they stay within the size of the longest.
type arrivals struct {
	mu    sync.Mutex
	open  []*arrival
	bytes int
}

// An arrival is the body of one.
type arrival struct {
	all       *arrivals
	body      io.Reader
	interrupt func()

	bytes int
	moved time.Time
}

// begin counts a body until its end is called. Until then interrupt may be called, and must make the reading fail.
func (all *arrivals) begin(body io.Reader, interrupt func()) *arrival {
	all.mu.Lock()
	defer all.mu.Unlock()
	a := &arrival{all: all, body: body, interrupt: interrupt, moved: time.Now()}
	all.open = append(all.open, a)
	return a
}

func (a *arrival) Read(p []byte) (int, error) {
	n, err := a.body.Read(p)
	all := a.all
	all.mu.Lock()
	defer all.mu.Unlock()
	if !slices.Contains(all.open, a) {
		return 0, errTooManyFetches
	}
	a.bytes, a.moved = a.bytes+n, time.Now()
	all.bytes += n
	for all.bytes > apapi.MaxManifestBytes && len(all.open) > 1 {
		loser := all.inTheWay()
		all.drop(loser)
		loser.interrupt()
	}
	return n, err
}

// inTheWay picks one that has frozen, or else the largest.
func (all *arrivals) inTheWay() *arrival {
	frozen := slices.IndexFunc(all.open, func(a *arrival) bool { return time.Since(a.moved) > frozenAfter })
	if frozen >= 0 {
		return all.open[frozen]
	}
	return slices.MaxFunc(all.open, func(a, b *arrival) int { return a.bytes - b.bytes })
}

func (a *arrival) end() {
	a.all.mu.Lock()
	defer a.all.mu.Unlock()
	a.all.drop(a)
}

func (all *arrivals) drop(a *arrival) {
	all.open = slices.DeleteFunc(all.open, func(other *arrival) bool { return other == a })
	all.bytes -= a.bytes
	a.bytes = 0
}
