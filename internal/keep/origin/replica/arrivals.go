package replica

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"
)

// arrivalWait is about how long a batch takes on a link that publishers keep full. A slower one is fetched again.
const arrivalWait = 3 * time.Second

// Arrivals are the batches that peers are sending to this node. The zero value is ready to use.
type Arrivals struct {
	mu    sync.Mutex
	ended map[chan struct{}]bool
}

func (a *Arrivals) begin() (end func()) {
	ended := make(chan struct{})
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.ended == nil {
		a.ended = map[chan struct{}]bool{}
	}
	a.ended[ended] = true
	return func() {
		close(ended)
		a.mu.Lock()
		defer a.mu.Unlock()
		delete(a.ended, ended)
	}
}

// Await gives those that are under way now some time to be stored. A title is committed once a majority has
// it, so a slower node that fetched what it lacks at once would take the last chunks in twice.
func (a *Arrivals) Await(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, arrivalWait)
	defer cancel()
	a.mu.Lock()
	underWay := slices.Collect(maps.Keys(a.ended))
	a.mu.Unlock()
	for _, ended := range underWay {
		select {
		case <-ended:
		case <-ctx.Done():
		}
	}
}
