package ap

import (
	"context"
	"errors"
	"fmt"
	"time"

	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/offer/store"
)

// hangLimit is for the read of a whole chunk too. If that ends after all, the copies are only off offer meanwhile.
const hangLimit = store.HangLimit

var (
	errHung = errors.New("the disk does not answer; its copies are kept, and offered again once it does")
	// errAfterHang marks the failure of a call for which the disk has counted as gone.
	errAfterHang = errors.New("it had hung")
)

// timeRead makes a call that reads the disk.
func (d *diskHealth) timeRead(call func() error) error {
	end := d.doubts.calls.Begin()
	err := call()
	took := end()
	if err != nil && took >= hangLimit {
		return fmt.Errorf("%w: %w", err, errAfterHang)
	}
	return err
}

// watchDisk gives a disk up while a call hangs. It makes none itself, or it would hang too.
func (d *diskHealth) watchDisk(ctx context.Context) {
	for pause.For(ctx, pause.Chore(retryEvery)) {
		d.mu.Lock()
		waited := d.doubts.calls.Longest()
		if waited >= hangLimit {
			now := time.Now()
			d.diskGone(now.Add(-waited), now, errHung)
			d.hung()
			d.step()
		}
		d.watchWrites()
		d.watchRefusals()
		d.mu.Unlock()
	}
}
