package blob

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/title"
)

const (
	// A read has hung once no byte has come in hangLooks looks. Looks are counted, and not time, since the process may have been paused.
	hangLooks = 10
	lookEvery = time.Second
	// mostHung bounds the threads that a disk which answers nothing can take.
	mostHung = 16
)

var (
	errHung     = errors.New("the disk does not answer")
	errHungRead = errors.Join(title.ErrWrongBytes, errHung)
)

// reads lets callers leave a call that the kernel never ends.
type reads struct{ hung atomic.Int32 }

type opened struct {
	reader io.ReadSeekCloser
	err    error
}

// open calls read, which sets moved whenever bytes come. It gives up when ctx ends, or the read has hung.
func (r *reads) open(ctx context.Context, read func(moved *atomic.Bool) (io.ReadSeekCloser, error)) (io.ReadSeekCloser, error) {
	if r.hung.Load() >= mostHung {
		return nil, errHung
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
			go r.abandon(done, hangLooks*lookEvery)
			return nil, ctx.Err()
		case <-looks.C:
			if silent++; moved.Swap(false) {
				silent = 0
			}
		}
	}
	go r.abandon(done, 0)
	return nil, errHungRead
}

// abandon closes what a read may yet give, and counts it as hung from some time on.
func (r *reads) abandon(done <-chan opened, grace time.Duration) {
	var result opened
	select {
	case result = <-done:
	case <-time.After(grace):
		r.hung.Add(1)
		result = <-done
		r.hung.Add(-1)
	}
	if result.err == nil {
		_ = result.reader.Close() // Nothing was written.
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
