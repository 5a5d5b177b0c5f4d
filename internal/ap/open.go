package ap

import (
	"context"
	"errors"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/chunk"
	"velmora.example/roadside.git/internal/store"
)

// hangLimit is how long the disk may take over one chunk before it counts as gone. A slow card that is busy
// with writes takes a few seconds. If the read ends after all, the copies are only off offer meanwhile.
const hangLimit = 15 * time.Second

var errHung = errors.New("the disk does not answer; its copies are kept, and offered again once it does")

// opening is one chunk on its way from the disk.
type opening struct {
	reader *store.Reader
	err    error
}

// openings has the time at which each that is under way began.
type openings struct {
	mu    sync.Mutex
	began map[*opening]time.Time
}

func (all *openings) begin() *opening {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.began == nil {
		all.began = map[*opening]time.Time{}
	}
	o := new(opening)
	all.began[o] = time.Now()
	return o
}

func (all *openings) end(o *opening) {
	all.mu.Lock()
	defer all.mu.Unlock()
	delete(all.began, o)
}

// longest gives the time for which the first of them has been under way.
func (all *openings) longest() (waited time.Duration) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, began := range all.began {
		waited = max(waited, time.Since(began))
	}
	return waited
}

// open verifies a stored chunk, and withdraws it if it fails. A read can't be interrupted, so it is left
// behind when ctx ends.
func (d *Daemon) open(ctx context.Context, id chunk.ID) (*store.Reader, error) {
	o, done := d.doubts.openings.begin(), make(chan struct{})
	go func() {
		o.reader, o.err = d.store.Open(id)
		d.doubts.openings.end(o)
		if o.err != nil {
			d.lost(id, o.err)
		}
		select {
		case done <- struct{}{}:
		case <-ctx.Done():
			if o.err == nil {
				o.reader.Close()
			}
		}
	}()
	select {
	case <-done:
		return o.reader, o.err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}
