package ap

import (
	"io"
	"time"

	"velmora.example/roadside.git/internal/offer/store"
)

// writeLagLimit is how long the writes of one pull may take in all. Less would shun a card that is only busy, and more would spend the tablet's deadline.
const writeLagLimit = time.Second

// putOnDisk stores a pull's chunk. A write can't be interrupted, so if it lags the scheduler is told, and goes on without this pull.
func (p *pull) putOnDisk() error {
	ps, size := p.puller, int64(p.chunk.Size)
	told := make(chan struct{})
	body := newLagTimer(p, writeLagLimit, func() {
		defer close(told)
		ps.update(func() { ps.scheduler.WriteLags(size) })
		ps.log.Warn("the disk's writes lag; relays pass through memory, and nothing is staged")
	})
	err := ps.store.Put(p.chunk, store.Spare, body)
	body.pause()
	if body.expired {
		<-told
		ps.update(func() { ps.scheduler.WriteEnded(ps.now(), size) })
	}
	return err
}

// A lagTimer is a reader that calls a function once its caller has spent some time, in all, between reads.
type lagTimer struct {
	body  io.Reader
	timer *time.Timer
	left  time.Duration
	// since is when the timer last began to run.
	since   time.Time
	expired bool
}

func newLagTimer(body io.Reader, limit time.Duration, expire func()) *lagTimer {
	return &lagTimer{body: body, timer: time.AfterFunc(limit, expire), left: limit, since: time.Now()}
}

func (t *lagTimer) Read(p []byte) (int, error) {
	t.pause()
	defer t.resume()
	return t.body.Read(p)
}

func (t *lagTimer) pause() {
	t.expired = !t.timer.Stop()
	t.left -= time.Since(t.since)
}

func (t *lagTimer) resume() {
	if !t.expired {
		t.since = time.Now()
		t.timer.Reset(t.left)
	}
}
