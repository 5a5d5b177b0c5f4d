package originapi

import (
	"context"
	"errors"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"
)

// mostRenewals ends a call whose work fails again and again.
const mostRenewals = 2

// patience says when a call gives up. It is for an election, and the time for which a node has worked must not use it up.
type patience struct {
	length   time.Duration
	ends     time.Time
	renewals int
	// connecting is set while the latest try waits for its first connection, so that no node has its request.
	connecting atomic.Bool
}

func newPatience(length time.Duration) *patience {
	return &patience{length: length, ends: time.Now().Add(length)}
}

// watch gives the context for a try.
func (p *patience) watch(ctx context.Context) context.Context {
	if p.length <= 0 {
		return ctx
	}
	var first sync.Once // net/http dials again when a kept connection dies, though the node may have worked until then.
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GetConn: func(string) { first.Do(func() { p.connecting.Store(true) }) },
		GotConn: func(httptrace.GotConnInfo) { p.connecting.Store(false) },
	})
}

// noteFailure takes a try that had begun at some time, and that allowed a wait in silence.
func (p *patience) noteFailure(err error, began time.Time, wait time.Duration) {
	if p.connecting.Load() {
		return
	}
	worked := time.Since(began)
	if errors.Is(err, errSilent) {
		worked -= wait
	}
	if p.length > 0 && worked > p.length/2 && p.renewals < mostRenewals {
		p.ends = time.Now().Add(p.length)
		p.renewals++
	}
}

func (p *patience) hasEnded() bool { return time.Now().After(p.ends) }
