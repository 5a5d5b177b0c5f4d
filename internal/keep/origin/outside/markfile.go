package outside

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/base/pause"
)

// hangWait is far longer than a loaded disk takes over one small file.
const hangWait = 5 * time.Second

var errDiskHangs = errors.New("this node's disk does not answer")

// markFile has the node's mark in memory, and has its file follow. No lock is held over a call to the disk.
type markFile struct {
	file diskFile
	log  *slog.Logger
	// raised wakes the writer.
	raised chan struct{}
	// hung counts the calls to the disk that have been out for hangWait.
	hung atomic.Int32

	mu            sync.Mutex
	seen, written mark
	// wrote is closed when written changes.
	wrote chan struct{}
}

// openMarkFile forgets the mark of a folder that is about to found a later era.
func openMarkFile(path, node string, restored uint32, log *slog.Logger) (*markFile, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	seen := readMark(file)
	if restored > seen.Era {
		seen = newMark()
	}
	seen = seen.under(node)
	return &markFile{file: file, log: log, raised: make(chan struct{}, 1), seen: seen, written: seen, wrote: make(chan struct{})}, nil
}

func (f *markFile) close() error {
	return errors.Join(f.get().write(f.file), f.file.Sync(), f.file.Close())
}

func (f *markFile) get() mark {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.seen
}

// raise notes what etcd has reached in an era. An unfounded etcd has nothing to lose.
func (f *markFile) raise(reached progress) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if reached.Era == 0 || f.seen.covers(reached) {
		return
	}
	f.seen.progress = f.seen.with(reached)
	select {
	case f.raised <- struct{}{}:
	default:
	}
}

// awaitWritten returns nil once the mark of this moment would outlast the process.
func (f *markFile) awaitWritten(ctx context.Context) error {
	wanted := f.get()
	for {
		f.mu.Lock()
		done, wrote := f.written.covers(wanted.progress), f.wrote
		f.mu.Unlock()
		if f.hangs() {
			return errDiskHangs
		} else if done {
			return nil
		}
		select {
		case <-wrote:
		case <-ctx.Done():
			return errDiskHangs
		}
	}
}

func (f *markFile) keepWritten(ctx context.Context) {
	for failing := false; ; {
		select {
		case <-f.raised:
		case <-ctx.Done():
			return
		}
		next := f.get()
		err := f.timed(func() error { return next.write(f.file) })
		if err != nil && !failing { // The mark in memory still holds, as do the other nodes'.
			f.log.Warn("can't note how far etcd has got", "error", err)
		}
		failing = err != nil
		f.mu.Lock()
		close(f.wrote)
		f.written, f.wrote = next, make(chan struct{})
		f.mu.Unlock()
	}
}

func (f *markFile) keepSynced(ctx context.Context) {
	for pause.For(ctx, beatEvery) {
		err := f.timed(f.file.Sync)
		if err != nil {
			f.log.Debug("can't sync how far etcd has got", "error", err)
		}
	}
}

func (f *markFile) timed(call func() error) error {
	late := time.AfterFunc(hangWait, func() { f.hung.Add(1) })
	err := call()
	if !late.Stop() {
		f.hung.Add(-1)
	}
	return err
}

func (f *markFile) hangs() bool { return f.hung.Load() > 0 }
