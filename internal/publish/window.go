package publish

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

// A batch that ends within quickBatch shows that the links have room for another. One that takes over slowBatch
// has waited behind the others, and so has all else that the nodes say.
const quickBatch, slowBatch = 10 * time.Second, 20 * time.Second

// A window bounds the batches under way by what the links have been seen to carry. It begins at its least.
type window struct {
	room *semaphore.Weighted

	mu sync.Mutex
	// closed is how much of room the window keeps to itself, up to mostClosed.
	closed, mostClosed int64
}

func newWindow(least, most int) *window {
	w := &window{room: semaphore.NewWeighted(int64(most)), closed: int64(most - least), mostClosed: int64(most - least)}
	w.room.TryAcquire(w.closed)
	return w
}

// begin waits until another batch may be sent. The caller calls end once that is over.
func (w *window) begin(ctx context.Context) (end func(), err error) {
	err = w.room.Acquire(ctx, 1)
	if err != nil {
		return nil, err
	}
	began := time.Now()
	return func() { w.end(time.Since(began)) }, nil
}

func (w *window) end(took time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case took < quickBatch && w.closed > 0:
		w.closed--
		w.room.Release(2)
	case took > slowBatch && w.closed < w.mostClosed:
		w.closed++
	default:
		w.room.Release(1)
	}
}
