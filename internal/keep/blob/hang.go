package blob

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/media/title"
)

const (
	// A read has hung once no byte has come in hangLooks looks. Looks are counted, and not time, since the process may have been paused.
	hangLooks = 10
	lookEvery = time.Second
	// mostHung copies whose reads hang show a disk that answers nothing. It is then given no more threads.
	mostHung = 16
)

var (
	errHung     = errors.New("the disk does not answer")
	errHungRead = errors.Join(title.ErrWrongBytes, errHung)
)

// reads lets callers leave a call that the kernel never ends.
type reads struct {
	mu sync.Mutex
	// hung counts those that have hung, by copy, since a crowd may have asked for one bad sector.
	hung map[location]int
}

// refusal is nil if a read of a copy may begin.
func (r *reads) refusal(at location) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case len(r.hung) >= mostHung:
		return errHung
	case r.hung[at] > 0:
		return errHungRead
	}
	return nil
}

func (r *reads) countHung(at location, more int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.hung == nil {
		r.hung = map[location]int{}
	}
	r.hung[at] += more
	if r.hung[at] == 0 {
		delete(r.hung, at)
	}
}

// Hangs reports whether so many reads have hung that no more are begun.
func (d *Disk) Hangs() bool {
	d.reads.mu.Lock()
	defer d.reads.mu.Unlock()
	return len(d.reads.hung) >= mostHung
}

type opened struct {
	reader io.ReadSeekCloser
	err    error
}

// open calls read, which sets moved whenever bytes come. It gives up when ctx ends, or the read has hung.
// A read can't be called off, so none begins after ctx has ended.
func (r *reads) open(ctx context.Context, at location, read func(moved *atomic.Bool) (io.ReadSeekCloser, error)) (io.ReadSeekCloser, error) {
	err := cmp.Or(ctx.Err(), r.refusal(at))
	if err != nil {
		return nil, err
	}
	var moved atomic.Bool
	done := make(chan opened, 1)
	go func() {
		reader, err := read(&moved)
		done <- opened{reader, err}
	}()
	looks := time.NewTicker(lookEvery)
	defer looks.Stop()
	for silent := 0; silent < hangLooks; {
		select {
		case result := <-done:
			return result.reader, result.err
		case <-ctx.Done():
			go r.abandon(at, done)
			return nil, ctx.Err()
		case <-looks.C:
			if silent++; moved.Swap(false) {
				silent = 0
			}
		}
	}
	r.countHung(at, 1) // Whoever hears of this failure must find it counted.
	go r.outlast(at, done)
	return nil, errHungRead
}

// abandon waits for a read whose caller has gone, and counts it as hung if that takes long.
func (r *reads) abandon(at location, done <-chan opened) {
	select {
	case result := <-done:
		result.discard()
	case <-time.After(hangLooks * lookEvery):
		r.countHung(at, 1)
		r.outlast(at, done)
	}
}

// outlast waits for a read that has been counted as hung.
func (r *reads) outlast(at location, done <-chan opened) {
	result := <-done
	r.countHung(at, -1)
	result.discard()
}

func (o opened) discard() {
	if o.err == nil {
		_ = o.reader.Close() // Nothing was written.
	}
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
