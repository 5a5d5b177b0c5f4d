package outside

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/base/diskcall"
	"velmora.example/roadside.git/internal/base/durable"
)

const (
	// hangWait is far longer than a loaded disk takes over one small file.
	hangWait = 5 * time.Second
	// syncWait is how long a report waits for a sync. Reads need only the report, and must not wait for a slow disk.
	syncWait = 250 * time.Millisecond
)

var errDiskHangs = errors.New("this node's disk does not answer")

// markFile has the node's mark in memory, and has its file follow. No lock is held over a call to the disk.
type markFile struct {
	file diskFile
	log  *slog.Logger
	// raised wakes the writer, and dirtied the one who syncs.
	raised, dirtied chan struct{}
	// hung counts the calls to the disk that have been out for hangWait.
	hung atomic.Int32

	mu sync.Mutex
	// tried is the last mark whose write has ended, and written the last that a sync would save.
	seen, tried, written, synced mark
	// failedSyncs counts those, since each may have dropped what was written before it ended.
	failedSyncs int
	// wrote is closed when tried or synced changes.
	wrote chan struct{}
}

// openMarkFile forgets the mark of a folder that is about to found a later era.
func openMarkFile(path, node string, restored uint32, log *slog.Logger) (*markFile, error) {
	defer diskcall.AwaitRequired(path)()
	file, err := durable.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	seen := readMark(file)
	if restored > seen.Era {
		seen = newMark()
	}
	seen = seen.under(node)
	return &markFile{
		file: file, log: log, raised: make(chan struct{}, 1), dirtied: make(chan struct{}, 1),
		seen: seen, tried: seen, written: seen, wrote: make(chan struct{}),
	}, nil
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
	nudge(f.raised)
}

func nudge(worker chan struct{}) {
	select {
	case worker <- struct{}{}:
	default:
	}
}

// unsynced waits briefly for a mark to be synced. It gives 0 if that is, and else the first revision that a power cut would lose.
func (f *markFile) unsynced(wanted progress) int64 {
	giveUp := time.After(syncWait)
	for {
		f.mu.Lock()
		synced, wrote := f.synced, f.wrote
		f.mu.Unlock()
		if synced.covers(wanted) {
			return 0
		}
		select {
		case <-wrote:
		case <-giveUp:
			return synced.with(progress{Era: wanted.Era}).Revision + 1
		}
	}
}

// awaitWritten returns nil once the mark of this moment would outlast the process, or the disk has refused it.
func (f *markFile) awaitWritten(ctx context.Context) error {
	wanted := f.get()
	for {
		f.mu.Lock()
		done, wrote := f.tried.covers(wanted.progress), f.wrote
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
		f.mu.Lock()
		next, failedSyncs := f.seen, f.failedSyncs
		f.mu.Unlock()
		err := f.timed(func() error { return next.write(f.file) })
		if err != nil && !failing { // The mark in memory still holds, as do the other nodes'.
			f.log.Warn("can't note how far etcd has got", "error", err)
		}
		failing = err != nil
		f.mu.Lock()
		close(f.wrote)
		f.tried, f.wrote = next, make(chan struct{})
		if !failing && failedSyncs == f.failedSyncs {
			f.written = next
		}
		f.mu.Unlock()
		nudge(f.dirtied)
	}
}

// keepSynced syncs an idle file too, which finds a disk that hangs. It has a mark that the disk refused written again.
func (f *markFile) keepSynced(ctx context.Context) {
	for ctx.Err() == nil {
		f.mu.Lock()
		last, next := f.synced, f.written
		f.mu.Unlock()
		err := f.timed(f.file.Sync)
		if err != nil {
			f.log.Debug("can't sync how far etcd has got", "error", err)
			next = last
		}
		f.mu.Lock()
		if err != nil {
			f.written = last
			f.failedSyncs++
		}
		close(f.wrote)
		f.synced, f.wrote = next, make(chan struct{})
		f.mu.Unlock()
		select {
		case <-f.dirtied:
		case <-time.After(beatEvery):
			if !next.covers(f.get().progress) {
				nudge(f.raised)
			}
		case <-ctx.Done():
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
