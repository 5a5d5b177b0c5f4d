package ap

import (
	"context"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/offer/store"
)

// A reading is a verified chunk that is being sent. A read can't be interrupted, so each runs beside the request,
// and is left behind when that ends. After an error, only close may be called.
type reading struct {
	health *diskHealth
	id     chunk.ID
	// reader belongs to the read that is under way, if there is one. It is nil if the chunk could not be opened.
	reader *store.Reader
	// leftBehind, unless it is nil, is closed at the end of a read that nobody waits for.
	leftBehind <-chan struct{}
}

// open verifies a stored chunk.
func (d *diskHealth) open(ctx context.Context, id chunk.ID) (*reading, error) {
	r := &reading{health: d, id: id}
	err := r.await(ctx, func() (err error) {
		r.reader, err = d.store.Open(id)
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
	d, ended := r.health, make(chan struct{})
	var err error
	go func() {
		defer close(ended)
		err = d.doubts.calls.time(read)
		if err != nil {
			d.lost(r.id, err)
			err = apapi.Refusal{Verdict: bidding.NotHeld}
		}
	}()
	select {
	case <-ended:
		return err
	case <-ctx.Done():
		r.leftBehind = ended
		return context.Cause(ctx)
	}
}

func (r *reading) close() {
	release := func() {
		if r.reader != nil {
			r.reader.Close()
		}
	}
	if r.leftBehind == nil {
		release()
		return
	}
	go func() {
		<-r.leftBehind
		release()
	}()
}
