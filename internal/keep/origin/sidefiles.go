package origin

import (
	"context"
	"os"
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/base/diskcall"
	"velmora.example/roadside.git/internal/base/durable"
)

const (
	// sideWait is how long a side file that hangs holds up a maintainer, a scrub or a stop, once.
	sideWait = 5 * time.Second
	// mostSideCalls is more than all the side files together can have.
	mostSideCalls = 32
)

// sideFiles guards the small files that a node's upkeep goes on without. It outlives each service, so a write that was
// left behind overtakes no later one.
type sideFiles struct{ *diskcall.Guard }

func newSideFiles() sideFiles { return sideFiles{diskcall.NewGuard(sideWait, mostSideCalls)} }

// readOf is a key apart from the path, since a write can replace a file whose read hangs.
type readOf string

// read gives nothing for a file that is absent, fails or hangs.
func (s sideFiles) read(ctx context.Context, path string) []byte {
	data, _ := diskcall.Follow(ctx, s.Guard, readOf(path), func(*atomic.Bool) ([]byte, error) { return os.ReadFile(path) }, nil)
	return data
}

// write may yet take effect after it has failed.
func (s sideFiles) write(path string, data []byte) error {
	return s.Do(path, func() error { return durable.WriteFile(path, data, 0o600) })
}

func (s sideFiles) remove(path string) error {
	return s.Do(path, func() error { return os.RemoveAll(path) })
}
