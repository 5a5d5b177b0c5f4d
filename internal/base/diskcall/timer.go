package diskcall

import (
	"sync"
	"time"
)

// A Timer knows how long the calls to a disk have been under way, so that a daemon can say when it hangs. It ends no
// wait. The zero value is ready for use.
type Timer struct {
	mu    sync.Mutex
	count uint64
	began map[uint64]time.Time
}

// Begin notes a call, until end.
func (t *Timer) Begin() (end func() (took time.Duration)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.began == nil {
		t.began = map[uint64]time.Time{}
	}
	t.count++
	number := t.count
	t.began[number] = time.Now()
	return func() time.Duration {
		t.mu.Lock()
		defer t.mu.Unlock()
		defer delete(t.began, number)
		return time.Since(t.began[number])
	}
}

// Longest gives the time for which the first of the calls has been under way.
func (t *Timer) Longest() (waited time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, began := range t.began {
		waited = max(waited, time.Since(began))
	}
	return waited
}

// Age makes the calls under way seem to have lasted at least that long, for tests that can't wait.
func (t *Timer) Age(to time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for number, began := range t.began {
		t.began[number] = began.Add(-max(to-time.Since(began), 0))
	}
}
