package apapi

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"
)

// refusalsForgottenAfter ends a run of refusals. A tablet that has asked for nothing since is not being kept waiting.
const refusalsForgottenAfter = 10 * time.Second

// refusals is the present run of requests for chunks that have failed, with no chunk's byte between them.
type refusals struct {
	mu          sync.Mutex
	first, last time.Time
}

// note takes the failure of a request. It doesn't count if its caller had only lost interest, or had asked only for idle time,
// of which a sound access point may have none.
func (r *refusals) note(ctx context.Context, isIdle bool) {
	if isIdle || errors.Is(context.Cause(ctx), context.Canceled) {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	if now.Sub(r.last) > refusalsForgottenAfter {
		r.first = now
	}
	r.last = now
}

func (r *refusals) end() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.first, r.last = time.Time{}, time.Time{}
}

func (r *refusals) lasted() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.last) > refusalsForgottenAfter {
		return 0
	}
	return r.last.Sub(r.first)
}

// RefusingFor gives the time for which the access point has refused or withdrawn every chunk that a view asked it for.
func (c *Client) RefusingFor() time.Duration { return c.refusals.lasted() }

// chunkBody tells a client's refusals how an admitted request fares.
type chunkBody struct {
	io.ReadCloser
	ctx      context.Context //nolint:containedctx // the request's
	isIdle   bool
	refusals *refusals
}

func (b chunkBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if n > 0 {
		b.refusals.end()
	} else if err != nil && !errors.Is(err, io.EOF) {
		b.refusals.note(b.ctx, b.isIdle)
	}
	return n, err
}
