package outline

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/base/diskcall"
	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/keep/blob"
)

const (
	// diskWait is how long a call may take before the node does without it, and so asks its peers.
	diskWait = 2 * time.Second
	// mostCalls bounds the threads that a disk which hangs can take.
	mostCalls = 32
)

// folder has files that may be missing or torn, since their readers check them. So no failure of it is an error.
type folder struct {
	dir           string
	keepFree      uint64
	reads, writes *diskcall.Guard
}

func newFolder(dir string, keepFree uint64) *folder {
	return &folder{dir: dir, keepFree: keepFree, reads: diskcall.NewGuard(diskWait, mostCalls), writes: diskcall.NewGuard(diskWait, mostCalls)}
}

func (f *folder) load(ctx context.Context, name string) []byte {
	data, _ := diskcall.Try(ctx, f.reads, name, func() ([]byte, error) { return os.ReadFile(filepath.Join(f.dir, name)) }, nil)
	return data
}

// save goes on for a caller who has gone, since the decoding is paid for.
func (f *folder) save(ctx context.Context, name string, data []byte) {
	_, _ = diskcall.Try(context.WithoutCancel(ctx), f.writes, name, func() (struct{}, error) { return struct{}{}, f.write(name, data) }, nil)
}

func (f *folder) write(name string, data []byte) error {
	err := errors.Join(durable.MakeDirUnsynced(f.dir), blob.CheckRoom(f.dir, uint64(len(data)), f.keepFree))
	if err != nil {
		return err
	}
	return durable.WriteUnsynced(filepath.Join(f.dir, name), data)
}

func (f *folder) remove(ctx context.Context, name string) {
	if ctx.Err() != nil {
		return
	}
	f.writes.Insist(name, func() { _ = os.Remove(filepath.Join(f.dir, name)) })
}

func (f *folder) list(ctx context.Context) []os.DirEntry {
	files, _ := diskcall.Follow(ctx, f.reads, f.dir, func(*atomic.Bool) ([]os.DirEntry, error) { return os.ReadDir(f.dir) }, nil)
	return files
}

func (f *folder) keep(ctx context.Context, names map[string]bool) {
	for _, file := range f.list(ctx) {
		if !names[file.Name()] {
			f.remove(ctx, file.Name())
		}
	}
}
