package backup

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/base/pause"
)

// readersName is an empty file among the blobs. All who read the backup share its lock, and a run that drops objects has that alone.
const readersName = "readers"

var errBeingRead = errors.New("nothing was dropped, since a restore or a mend is reading this backup")

// BeginReading keeps all that is in a backup from being dropped, until end is called. It waits for a run that is
// dropping some. A backup that can't be locked at all, as a read-only one may not, is read all the same.
func BeginReading(ctx context.Context, dir string) (end func(), err error) {
	for {
		end, err = lockReaders(dir, os.O_RDONLY, syscall.LOCK_SH)
		if !errors.Is(err, errBeingRead) {
			return end, nil
		}
		if !pause.For(ctx, time.Second/4) {
			return nil, ctx.Err()
		}
	}
}

// lockReaders does not wait. Its unlock may be called after an error too.
func lockReaders(dir string, access, how int) (unlock func(), err error) {
	path := filepath.Join(dir, "blobs", readersName)
	file, err := os.OpenFile(path, access|os.O_CREATE, 0o644)
	if err != nil {
		return func() {}, err
	}
	_ = durable.OwnAsFolder(path) // It matters, and works, only for root.
	unlock = func() { _ = file.Close() }
	err = syscall.Flock(int(file.Fd()), how|syscall.LOCK_NB)
	if err != nil {
		unlock()
	}
	if errors.Is(err, syscall.EWOULDBLOCK) {
		err = errBeingRead
	}
	return unlock, err
}
