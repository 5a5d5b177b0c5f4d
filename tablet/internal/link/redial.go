package link

import (
	"context"
	"io"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"time"
)

// Kept connections die without a word when the modem gets a new address. Silence can't tell that from a slow
// link, so none is given up until a new connection has answered sooner.
const (
	// doubtAfter is the silence of the whole link after which a request also goes on a new connection. It leaves
	// time for a handshake before the next origin node is tried.
	doubtAfter = time.Second
	// busyDoubts is how many of those a request waits while the link brings others' bytes, and may only be full.
	busyDoubts = 3
	// That silence doubles after each new connection that was in vain, until an answer is quick again. A slow origin
	// would otherwise be paid with a handshake for each request.
	mostDoublings = 4
)

// redialler is a transport that repeats a GET on a new connection, while a kept one gives no answer.
type redialler struct {
	kept, fresh http.RoundTripper
	links       *Links
}

func (l *Links) redialIfDead(kept http.RoundTripper) http.RoundTripper {
	fresh := kept.(*http.Transport).Clone()
	fresh.DisableKeepAlives = true
	return redialler{kept, fresh, l}
}

// An attempt is one sending of a request. Its answer or error is set once done is closed.
type attempt struct {
	done   chan struct{}
	cancel context.CancelFunc
	answer *http.Response
	err    error
}

func beginAttempt(ctx context.Context, by http.RoundTripper, r *http.Request) *attempt {
	ctx, cancel := context.WithCancel(ctx)
	a := &attempt{done: make(chan struct{}), cancel: cancel}
	go func() {
		defer close(a.done)
		a.answer, a.err = by.RoundTrip(r.WithContext(ctx)) //nolint:bodyclose // take passes it on, or drop closes it.
	}()
	return a
}

func (a *attempt) take() (*http.Response, error) {
	<-a.done
	if a.err != nil {
		a.cancel()
		return nil, a.err
	}
	a.answer.Body = cancellingBody{a.answer.Body, a.cancel}
	return a.answer, nil
}

func (a *attempt) drop() {
	a.cancel()
	<-a.done
	if a.err == nil {
		_ = a.answer.Body.Close()
	}
}

// RoundTrip implements http.RoundTripper.
func (d redialler) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method != http.MethodGet {
		return d.kept.RoundTrip(r)
	}
	var reused atomic.Bool
	trace := &httptrace.ClientTrace{GotConn: func(c httptrace.GotConnInfo) { reused.Store(c.Reused) }}
	first := beginAttempt(httptrace.WithClientTrace(r.Context(), trace), d.kept, r)
	for d.doubts(first, &reused) {
		var connected atomic.Bool
		trace := &httptrace.ClientTrace{TLSHandshakeStart: func() { connected.Store(true) }, GotConn: func(httptrace.GotConnInfo) { connected.Store(true) }}
		second := beginAttempt(httptrace.WithClientTrace(r.Context(), trace), d.fresh, r)
		select {
		case <-first.done:
		case <-second.done:
			if second.err == nil {
				first.drop()
				d.links.vainRedials.Store(0)
				d.links.HangUp()
				return second.take()
			}
		}
		second.drop()
		if connected.Load() { // Otherwise the modem may yet come back, and a try costs nobody anything.
			d.links.vainRedials.Add(1)
			break
		}
	}
	return first.take()
}

// doubts waits until an attempt has ended, or has been on a kept connection for too long, and reports the latter.
func (d redialler) doubts(a *attempt, reused *atomic.Bool) bool {
	reads, began := d.links.cfg.Cap.ReadCount, time.Now()
	patience := doubtAfter << min(d.links.vainRedials.Load(), mostDoublings)
	for waits := 1; ; waits++ {
		heard := reads()
		select {
		case <-a.done:
			if a.err == nil && time.Since(began) < doubtAfter {
				d.links.vainRedials.Store(0)
			}
			return false
		case <-time.After(patience):
		}
		if reused.Load() && (reads() == heard || waits >= busyDoubts) {
			return true
		}
	}
}

type cancellingBody struct {
	io.ReadCloser
	cancel context.CancelFunc
}

func (b cancellingBody) Close() error {
	defer b.cancel()
	return b.ReadCloser.Close()
}

// WithCancel gives a body whose Close also ends its request's context.
func WithCancel(body io.ReadCloser, cancel context.CancelFunc) io.ReadCloser {
	return cancellingBody{body, cancel}
}
