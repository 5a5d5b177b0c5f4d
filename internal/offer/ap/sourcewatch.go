package ap

import (
	"sync"
	"time"
)

// A sourceWatch barks if a wait for a source lasts too long.
type sourceWatch struct {
	// quiet gives the time since a packet came.
	quiet func() time.Duration
	bark  func()

	mu    sync.Mutex
	timer *time.Timer
	// The wait may last until giveUp, while no gap between packets is as long as gap. giveUp is zero between waits.
	gap    time.Duration
	giveUp time.Time
}

// Reset begins a wait.
func (w *sourceWatch) Reset(limit time.Duration) { w.awaitPackets(limit, limit) }

// awaitPackets begins a wait that lasts while packets come. Those behind a lost one can't be read, but show that the source lives.
func (w *sourceWatch) awaitPackets(gap, limit time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.gap, w.giveUp = gap, time.Now().Add(limit)
	if w.timer == nil {
		w.timer = time.AfterFunc(gap, w.look)
	} else {
		w.timer.Reset(gap)
	}
}

// Stop ends the wait.
func (w *sourceWatch) Stop() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.giveUp = time.Time{}
	w.timer.Stop()
}

func (w *sourceWatch) look() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.giveUp.IsZero() {
		return
	}
	if left := min(w.gap-w.quiet(), time.Until(w.giveUp)); left > 0 {
		w.timer.Reset(left)
	} else {
		w.bark()
	}
}
