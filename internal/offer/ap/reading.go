package ap

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/base/diskcall"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/offer/store"
)

// chunkReadWait is how long a send waits for one read. Its tablet is then told, and may go elsewhere or ask again.
const chunkReadWait = 3 * time.Second

// errDiskLags doesn't say that the chunk is not held, since a card that is only busy will give it soon.
var errDiskLags = apapi.Refusal{Verdict: bidding.RadioBusy}

// slowOpens has the size of the last chunk that took too long to open for a verdict to wait for that, or 0.
type slowOpens struct{ bytes atomic.Int64 }

func (s *slowOpens) note(bytes int64, took time.Duration) {
	if took > firstReadWait/2 {
		s.bytes.Store(bytes)
	} else if s.expected(bytes) {
		s.bytes.Store(0)
	}
}

// expected reports a chunk of at least half that size.
func (s *slowOpens) expected(bytes int64) bool {
	slow := s.bytes.Load()
	return slow > 0 && 2*bytes >= slow
}

// A reading is a chunk that is being sent. A read can't be interrupted, so each runs beside the request,
// and is left behind when that ends. After an error, only close may be called.
type reading struct {
	health *diskHealth
	id     chunk.ID
	// reader belongs to the read that is under way, if there is one. It is nil if the chunk could not be opened.
	reader *store.Reader
	// users counts the request, and a read that is under way. The last closes the reader.
	users atomic.Int32
}

// open begins to read a stored chunk, whose pieces are checked as they are read.
func (d *diskHealth) open(ctx context.Context, id chunk.ID) (*reading, error) {
	return d.begin(ctx, id, func(id chunk.ID) (*store.Reader, error) {
		began := time.Now()
		reader, err := d.store.Stream(id)
		if err == nil {
			d.slowOpens.note(int64(reader.Chunk().Size), time.Since(began))
		}
		return reader, err
	})
}

// scrubOne checks a whole chunk, and leaves it quick to send.
func (d *diskHealth) scrubOne(ctx context.Context, id chunk.ID) {
	if r, err := d.begin(ctx, id, d.store.Open); err == nil {
		r.reader.MendTags()
		r.close()
	}
}

func (d *diskHealth) begin(ctx context.Context, id chunk.ID, open func(chunk.ID) (*store.Reader, error)) (*reading, error) {
	r := &reading{health: d, id: id}
	r.users.Store(1)
	err := r.await(ctx, func() (err error) {
		r.reader, err = open(id)
		return err
	})
	if err != nil {
		r.close()
		return nil, err
	}
	return r, nil
}

func (r *reading) size() int64 { return int64(r.reader.Chunk().Size) }

// rest is store.Reader.Rest.
func (r *reading) rest() { r.reader.Rest() }

// slice is store.Reader.Slice, with the errors of await.
func (r *reading) slice(ctx context.Context, from, size int64) ([]byte, error) {
	if !r.reader.Holds(from) {
		err := r.await(ctx, func() error {
			_, err := r.reader.Slice(from, size)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return r.reader.Slice(from, size)
}

// await gives the cause if ctx ends first. If the read fails, it withdraws the chunk, and gives a refusal.
func (r *reading) await(ctx context.Context, read func() error) error {
	_, err := diskcall.Follow(ctx, r.health.reads, r.id, func(*atomic.Bool) (struct{}, error) { return struct{}{}, r.run(read) }, nil)
	if errors.Is(err, diskcall.ErrHung) {
		return errDiskLags
	}
	return err
}

func (r *reading) run(read func() error) error {
	if !r.users.CompareAndSwap(1, 2) {
		return errGone
	}
	defer r.close()
	err := r.health.timeRead(read)
	if err != nil {
		r.health.lost(r.id, err)
		return apapi.Refusal{Verdict: bidding.NotHeld}
	}
	return nil
}

func (r *reading) close() {
	if r.users.Add(-1) == 0 && r.reader != nil {
		r.reader.Close()
	}
}
