package wire

import (
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/api/trust"
)

// largestWrite is timed as one step. It is the largest piece that an access point sends as one frame.
const largestWrite = 64 << 10

// seatRequests gives each request a seat in room, and times its client.
func (l Limits) seatRequests(room *room, next http.Handler) http.Handler {
	least := l.Memory / int64(l.Requests)
	return Handler(func(w http.ResponseWriter, r *http.Request) error {
		c := r.Context().Value(connKey{}).(*conn) //nolint:forcetypeassert // The listener makes no other.
		isFirst := !c.asked.Swap(true)
		c.count(1)
		defer c.count(-1)
		defer c.releaseHeader()
		caller, isCertified := trust.Peer(r.TLS)
		c.describeCaller(r.ProtoMajor > 1, isCertified || r.TLS == nil) // Only this machine's players come without TLS.
		c.noAP.Store(caller.Role != trust.RoleAP)
		if caller.Role == trust.RoleOrigin {
			next.ServeHTTP(w, r)
			return nil
		}
		e := &exchange{ResponseWriter: w, control: http.NewResponseController(w), room: room, least: least}
		e.seat = seat{host: c.seat.host, conn: c, waited: e.waited}
		defer e.end(r, l.Stall)
		switch {
		case room.take(&e.seat, least):
			waits := l.turnstile != nil && !caller.Role.IsStaff() // Staff are few.
			if waits && !l.awaitTurn(c, requestRank(caller.Role, isFirst, r.URL.Path == l.StartPath), "request") {
				return ErrOverloaded
			}
			next.ServeHTTP(e, e.watch(r))
			e.finish()
			return nil
		case r.ProtoMajor == 1:
			return ErrOverloaded
		}
		e.ended.Store(true)
		panic(http.ErrAbortHandler) // An answer would wait for the client, with no seat.
	})
}

// An exchange is one request and its answer.
type exchange struct {
	http.ResponseWriter
	control *http.ResponseController
	room    *room
	seat    seat
	least   int64
	// ended is set once the exchange has given up its seat for good.
	ended atomic.Bool

	reading, writing stopwatch
}

type exchangeKey struct{}

// Hold counts bytes that a request keeps in memory until it ends. Its error is a 503. The request's
// body and the bytes of one Write are counted without it.
func Hold(ctx context.Context, bytes int64) error {
	e, ok := ctx.Value(exchangeKey{}).(*exchange)
	if !ok {
		return nil
	}
	return e.hold(bytes)
}

func (e *exchange) hold(bytes int64) error {
	if bytes <= e.least || e.ended.Load() {
		return nil
	}
	if !e.room.take(&e.seat, bytes) {
		return ErrOverloaded
	}
	if e.ended.Load() { // A proxy may go on reading the body after its handler has returned.
		e.room.leave(&e.seat)
	}
	return nil
}

func (e *exchange) watch(r *http.Request) *http.Request {
	r = r.WithContext(context.WithValue(r.Context(), exchangeKey{}, e))
	if r.ContentLength != 0 {
		r.Body = &watchedBody{ReadCloser: r.Body, exchange: e}
	}
	return r
}

func (e *exchange) waited() time.Duration { return max(e.reading.waited(), e.writing.waited()) }

// finish ends an answer that can be ended by its handler, so that this is timed too.
func (e *exchange) finish() {
	answer, can := e.ResponseWriter.(interface{ Finish() error })
	if !can {
		return
	}
	e.writing.start()
	defer e.writing.stop(0)
	_ = answer.Finish() // Its client has gone, or has been told.
}

// end covers what net/http does after a handler, where it would wait for the client without limit.
func (e *exchange) end(r *http.Request, stall time.Duration) {
	if e.ended.Swap(true) {
		return
	}
	defer e.room.leave(&e.seat)
	if r.ProtoMajor > 1 {
		e.Flush()
	} else if r.ContentLength != 0 { // It reads what is left of the body.
		_ = e.control.SetReadDeadline(time.Now().Add(stall)) // It fails only if the connection is closed.
	}
}

func (e *exchange) Write(p []byte) (written int, err error) {
	err = e.hold(int64(len(p)))
	for err == nil {
		var n int
		e.writing.start()
		n, err = e.ResponseWriter.Write(p[written:min(written+largestWrite, len(p))])
		e.writing.stop(n)
		written += n
		if written == len(p) {
			break
		}
	}
	return written, err
}

// FlushError serves http.ResponseController.
func (e *exchange) FlushError() error {
	e.writing.start()
	defer e.writing.stop(0)
	return e.control.Flush()
}

// Flush leaves a failure for the next Write to report.
func (e *exchange) Flush() { _ = e.FlushError() }

// EnableFullDuplex makes the request a lasting stream, which has no seat. Its handler must bound the
// number of such streams, and set their deadlines.
func (e *exchange) EnableFullDuplex() error {
	e.ended.Store(true)
	e.room.leave(&e.seat)
	return e.control.EnableFullDuplex()
}

// Unwrap serves http.ResponseController.
func (e *exchange) Unwrap() http.ResponseWriter { return e.ResponseWriter }

type watchedBody struct {
	io.ReadCloser
	exchange *exchange
	read     int64
}

func (b *watchedBody) Read(p []byte) (int, error) {
	err := b.exchange.hold(b.read)
	if err != nil {
		return 0, err
	}
	b.exchange.reading.start()
	// A body without a length is read until p is full, so p is kept to a step.
	n, err := b.ReadCloser.Read(p[:min(len(p), stepBytes)])
	b.exchange.reading.stop(n)
	b.read += int64(n)
	return n, err
}

// Close may read what is left of the body.
func (b *watchedBody) Close() error {
	b.exchange.reading.start()
	defer b.exchange.reading.stop(0)
	return b.ReadCloser.Close()
}
