package replica

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// arrivalWait is how long a batch may go without a byte before it is fetched again.
const arrivalWait = 3 * time.Second

// Arrivals are the batches that peers are sending to this node. The zero value is ready to use.
type Arrivals struct {
	mu       sync.Mutex
	underWay map[*arrival]bool
}

// An arrival is written its batch's bytes as they come.
type arrival struct {
	bytes atomic.Int64
	ended chan struct{}
}

func (a *arrival) Write(part []byte) (int, error) {
	a.bytes.Add(int64(len(part)))
	return len(part), nil
}

func (a *Arrivals) begin() (batch *arrival, end func()) {
	batch = &arrival{ended: make(chan struct{})}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.underWay == nil {
		a.underWay = map[*arrival]bool{}
	}
	a.underWay[batch] = true
	return batch, func() {
		close(batch.ended)
		a.mu.Lock()
		defer a.mu.Unlock()
		delete(a.underWay, batch)
	}
}

// Await lets those that are under way now be stored, while they move and for at most transferWait. A title is committed
// once a majority has it, so a slower node that fetched what it lacks at once would take the last chunks in twice.
func (a *Arrivals) Await(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, transferWait)
	defer cancel()
	a.mu.Lock()
	underWay := slices.Collect(maps.Keys(a.underWay))
	a.mu.Unlock()
	var waits sync.WaitGroup
	for _, batch := range underWay {
		waits.Go(func() { batch.await(ctx) })
	}
	waits.Wait()
}

func (a *arrival) await(ctx context.Context) {
	for isMoving := true; isMoving; {
		before := a.bytes.Load()
		select {
		case <-a.ended:
			return
		case <-ctx.Done():
			return
		case <-time.After(arrivalWait):
			isMoving = a.bytes.Load() > before
		}
	}
}
