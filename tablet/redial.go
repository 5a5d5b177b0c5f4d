package tablet

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"time"
)

// deadAfter is the silence of the whole cellular link after which its kept connections are taken for dead, as
// they are when the modem gets a new address. It is under the 2 s after which the next origin node is tried.
const deadAfter = 1800 * time.Millisecond

var errDeadConnection = errors.New("a kept connection has died")

// redialler is a transport that repeats a GET on a new connection, if a kept one gives no answer.
type redialler struct {
	next   http.RoundTripper
	tablet *Tablet
}

func (t *Tablet) redialIfDead(next http.RoundTripper) http.RoundTripper { return redialler{next, t} }

// RoundTrip implements http.RoundTripper.
func (d redialler) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method != http.MethodGet {
		return d.next.RoundTrip(r)
	}
	ctx, cancel := context.WithCancelCause(r.Context())
	var reused atomic.Bool
	trace := &httptrace.ClientTrace{GotConn: func(c httptrace.GotConnInfo) { reused.Store(c.Reused) }}
	heard := d.tablet.allowance.reads.Load()
	watchdog := time.AfterFunc(deadAfter, func() {
		if reused.Load() && d.tablet.allowance.reads.Load() == heard { // A link that is only full still brings bytes.
			cancel(errDeadConnection)
		}
	})
	answer, err := d.next.RoundTrip(r.WithContext(httptrace.WithClientTrace(ctx, trace)))
	watchdog.Stop()
	if err == nil {
		answer.Body = cancellingBody{answer.Body, cancel}
		return answer, nil
	}
	cancel(nil)
	if !errors.Is(context.Cause(ctx), errDeadConnection) {
		return nil, err
	}
	d.tablet.hangUp()
	return d.next.RoundTrip(r)
}

type cancellingBody struct {
	io.ReadCloser
	cancel context.CancelCauseFunc
}

func (b cancellingBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
}
