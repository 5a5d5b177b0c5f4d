package outline

import (
	"context"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/semaphore"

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
	dir      string
	keepFree uint64
	calls    *semaphore.Weighted
}

func newFolder(dir string, keepFree uint64) *folder {
	return &folder{dir: dir, keepFree: keepFree, calls: semaphore.NewWeighted(mostCalls)}
}

// call gives the zero value if the disk does not answer.
func call[T any](ctx context.Context, f *folder, do func() T) (result T) {
	ctx, cancel := context.WithTimeout(ctx, diskWait)
	defer cancel()
	if f.calls.Acquire(ctx, 1) != nil {
		return result
	}
	done := make(chan T, 1)
	go func() {
		defer f.calls.Release(1)
		done <- do()
	}()
	select {
	case result = <-done:
	case <-ctx.Done():
	}
	return result
}

func (f *folder) load(ctx context.Context, name string) []byte {
	return call(ctx, f, func() []byte {
		data, _ := os.ReadFile(filepath.Join(f.dir, name))
		return data
	})
}

// save goes on for a caller who has gone, since the decoding is paid for.
func (f *folder) save(ctx context.Context, name string, data []byte) {
	call(context.WithoutCancel(ctx), f, func() bool {
		hasRoom := os.MkdirAll(f.dir, 0o700) == nil && blob.CheckRoom(f.dir, uint64(len(data)), f.keepFree) == nil
		return hasRoom && os.WriteFile(filepath.Join(f.dir, name), data, 0o600) == nil
	})
}

func (f *folder) remove(ctx context.Context, name string) {
	_ = call(ctx, f, func() error { return os.Remove(filepath.Join(f.dir, name)) })
}

func (f *folder) list(ctx context.Context) []os.DirEntry {
	return call(ctx, f, func() []os.DirEntry {
		files, _ := os.ReadDir(f.dir)
		return files
	})
}

func (f *folder) keep(ctx context.Context, names map[string]bool) {
	for _, file := range f.list(ctx) {
		if !names[file.Name()] {
			f.remove(ctx, file.Name())
		}
	}
}
