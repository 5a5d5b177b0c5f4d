package blob

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/base/diskcall"
	"velmora.example/roadside.git/internal/media/title"
)

const (
	// A read has hung once no byte has come for hangWait.
	hangWait = 10 * time.Second
	// mostHung copies whose reads hang show a disk that answers nothing. It is then given no more threads.
	mostHung = 16
	// writeWait is for each step of a write. The longest is the sync of a whole pack, on a disk that may be slow and busy.
	writeWait = time.Minute
	// patientWait is writeWait where to give up helps nobody.
	patientWait = 24 * time.Hour
	// mostWrites run at once. Each that hangs keeps a thread, and its objects' memory.
	mostWrites = 32
)

var errHungRead = errors.Join(title.ErrWrongBytes, diskcall.ErrHung)

// newReads counts hung reads by copy, since a crowd may have asked for one bad sector.
func newReads() *diskcall.Guard { return diskcall.NewWideGuard(hangWait, mostHung) }

// Hangs reports whether so many reads have hung that no more are begun.
func (d *Disk) Hangs() bool { return d.reads.IsShut() }

// readCopy calls read, which sets moved whenever bytes come. A copy whose read hangs is damaged, unless the whole disk does.
func readCopy[T any](ctx context.Context, d *Disk, at location, read func(moved *atomic.Bool) (T, error), discard func(T)) (T, error) {
	result, err := diskcall.Follow(ctx, d.reads, at, read, discard)
	if errors.Is(err, diskcall.ErrHung) && !errors.Is(err, diskcall.ErrShut) {
		return result, errHungRead
	}
	return result, err
}

// watchedFile tells of each read that returns.
type watchedFile struct {
	io.ReaderAt
	moved *atomic.Bool
}

func (f watchedFile) ReadAt(into []byte, offset int64) (int, error) {
	defer f.moved.Store(true)
	return f.ReaderAt.ReadAt(into, offset)
}
