package ap

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/base/pause"
)

// hangLimit is how long the disk may take over one chunk before it counts as gone. A slow card that is busy
// with writes takes a few seconds. If the read ends after all, the copies are only off offer meanwhile.
const hangLimit = 15 * time.Second

var (
	errHung = errors.New("the disk does not answer; its copies are kept, and offered again once it does")
	// errAfterHang marks the failure of a call for which the disk has counted as gone.
	errAfterHang = errors.New("it had hung")
)

// diskCalls has the time at which each that is under way began.
type diskCalls struct {
	mu    sync.Mutex
	count uint64
	began map[uint64]time.Time
}

// time makes a call to the disk.
func (all *diskCalls) time(call func() error) error {
	number := all.begin()
	err := call()
	took := all.end(number)
	if err != nil && took >= hangLimit {
		return fmt.Errorf("%w: %w", err, errAfterHang)
	}
	return err
}

func (all *diskCalls) begin() (number uint64) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.began == nil {
		all.began = map[uint64]time.Time{}
	}
	all.count++
	all.began[all.count] = time.Now()
	return all.count
}

func (all *diskCalls) end(number uint64) (took time.Duration) {
	all.mu.Lock()
	defer all.mu.Unlock()
	took = time.Since(all.began[number])
	delete(all.began, number)
	return took
}

// longest gives the time for which the first of them has been under way.
func (all *diskCalls) longest() (waited time.Duration) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, began := range all.began {
		waited = max(waited, time.Since(began))
	}
	return waited
}

// watchDisk gives a disk up while a call hangs. It makes none itself, or it would hang too.
func (d *diskHealth) watchDisk(ctx context.Context) {
	for pause.For(ctx, pause.Chore(retryEvery)) {
		d.mu.Lock()
		waited := d.doubts.calls.longest()
		if waited >= hangLimit {
			now := time.Now()
			d.diskGone(now.Add(-waited), now, errHung)
			d.hung()
			d.step()
		}
		d.watchWrites()
		d.mu.Unlock()
	}
}
