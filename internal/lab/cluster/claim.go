package cluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"velmora.example/roadside.git/internal/base/pause"
)

// claimWait is how long the nodes of a killed cluster may take to end on a busy machine.
const claimWait = time.Minute

// claim locks a cluster's folder. Each node inherits the lock, so it is free only once the last has
// ended. Those of a killed cluster outlive it a little, and keep their ports and disks meanwhile.
func claim(ctx context.Context, dir string) (*os.File, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	lock, err := os.OpenFile(filepath.Join(dir, "lock"), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, claimWait)
	defer cancel()
	for {
		err = syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
		switch {
		case err == nil:
			return lock, nil
		case !errors.Is(err, syscall.EWOULDBLOCK):
			return nil, errors.Join(fmt.Errorf("lock %s: %w", dir, err), lock.Close())
		case !pause.For(ctx, 20*time.Millisecond):
			return nil, errors.Join(fmt.Errorf("another drill, or one of its nodes, still uses %s: %w", dir, ctx.Err()), lock.Close())
		}
	}
}
