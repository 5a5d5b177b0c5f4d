package shape

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"time"
)

// Transport wraps the transport of a client that dials through the link. The bodies of the
// responses to requests that isChunk picks are charged in full.
func (l *Link) Transport(next http.RoundTripper, isChunk func(*http.Request) bool) http.RoundTripper {
	return &transport{l, next, isChunk}
}

type transport struct {
	link    *Link
	next    http.RoundTripper
	isChunk func(*http.Request) bool
}

func (t *transport) RoundTrip(r *http.Request) (*http.Response, error) {
	resp, err := t.next.RoundTrip(r)
	if err != nil || !carriesBytes(resp.StatusCode) || !t.isChunk(r) {
		return resp, err
	}
	ctx, cancel := t.link.during(r.Context())
	b := &body{ReadCloser: resp.Body, link: t.link, addr: r.URL.Host, ctx: ctx, cancel: cancel}
	if resp.ContentLength > 0 && resp.ContentLength <= t.link.lastResort {
		b.fine = &fine{unbooked: int(resp.ContentLength)}
	}
	t.link.hold(b, true)
	resp.Body = b
	return resp, nil
}

// CloseIdleConnections lets http.Client reach the wrapped transport's.
func (t *transport) CloseIdleConnections() { (&http.Client{Transport: t.next}).CloseIdleConnections() }

// carriesBytes tells a chunk from the reason why it was refused.
func carriesBytes(status int) bool {
	return status == http.StatusOK || status == http.StatusPartialContent
}

// A body holds back a chunk's bytes at the receiver. A small chunk fits in the buffers on its way,
// so only here can the link's end be made to lose it.
type body struct {
	io.ReadCloser
	link   *Link
	addr   string
	ctx    context.Context
	cancel context.CancelFunc
	slowed *Pipe // nil while no outage slows it
	fine   *fine // nil unless it is a last resort
}

// fine paces a last resort, all of which would fit in one piece of a full chunk. It takes its turns at the pipes in
// pieces as large as the others', or it would get a small part of a full pipe. It hands each over in smaller ones.
type fine struct {
	// booked is the bytes of the last piece that are still to be handed over, at perByte seconds.
	booked, unbooked int
	perByte          float64
}

func (b *body) Read(p []byte) (int, error) {
	l := b.link
	scale := l.scale
	if b.fine != nil {
		scale = Scale(l.lastResort)
	}
	n, err := b.ReadCloser.Read(p[:min(len(p), pieceFor(scale, b.pipes()))])
	if n == 0 {
		return 0, err
	}
	l.meter.count(b.addr, -n)
	if b.slowed != nil { // The connection knows nothing of this pipe.
		chargeControl([]*Pipe{b.slowed}, n)
	}
	if lost := errors.Join(l.open(b.ctx, b.addr), b.pass(n), l.open(b.ctx, b.addr)); lost != nil {
		return 0, lost
	}
	return n, err
}

// pass waits until n bytes of the body have crossed its pipes.
func (b *body) pass(n int) error {
	pipes, unpaid := b.pipes(), 1-b.link.scale.control()
	f := b.fine
	if f == nil {
		return passChunk(b.ctx, pipes, float64(n)*unpaid)
	}
	if f.booked < n {
		err := awaitSignal(b.ctx, pipes)
		if err != nil {
			return err
		}
		piece := max(min(f.unbooked, pieceFor(b.link.scale, pipes)), n-f.booked)
		wait, _ := book(pipes, float64(piece)*unpaid)
		f.booked, f.unbooked, f.perByte = f.booked+piece, f.unbooked-piece, wait.Seconds()/float64(piece)
		for _, p := range pipes { // whatever they have saved up
			f.perByte = max(f.perByte, p.cost(1)/p.chunks.currentRate())
		}
	}
	f.booked -= n
	return sleep(b.ctx, time.Duration(float64(n)*f.perByte*float64(time.Second)))
}

// pipes gives all that the body crosses now. An outage that slows its sender counts here too: the bytes
// may have been in this machine's buffers for long, and a reader that comes late would get them at once.
func (b *body) pipes() []*Pipe {
	rate := b.link.ceiling(b.addr)
	if rate == Unlimited {
		b.slowed = nil
		return b.link.downPipes()
	}
	if b.slowed == nil {
		b.slowed = NewPipe(b.link.scale, rate)
	}
	b.slowed.SetRate(rate)
	return append(slices.Clip(b.link.downPipes()), b.slowed)
}

func (b *body) Close() error {
	b.cancel()
	b.link.hold(b, false)
	return b.ReadCloser.Close()
}

// Handler holds back what a server sends: for a radio, an uplink. pipesFor gives the pipes that a
// response crosses, or none if it is not a chunk.
func Handler(next http.Handler, pipesFor func(*http.Request) []*Pipe) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		pipes := pipesFor(r)
		if len(pipes) > 0 {
			w = &writer{ResponseWriter: w, request: r, pipes: pipes, status: http.StatusOK}
		}
		next.ServeHTTP(w, r)
	})
}

type writer struct {
	http.ResponseWriter
	request *http.Request
	pipes   []*Pipe
	status  int
}

func (w *writer) WriteHeader(status int) {
	w.status = status
	w.ResponseWriter.WriteHeader(status)
}

// fastest is the rate above which a pipe passes a buffer's worth within milliseconds, so that
// flushing each piece would only cost system calls.
const fastest = 1e6

func (w *writer) Write(p []byte) (written int, err error) {
	if !carriesBytes(w.status) {
		return w.ResponseWriter.Write(p)
	}
	for written < len(p) && err == nil {
		piece := p[written:min(len(p), written+pieceFor(w.pipes[0].scale, w.pipes))]
		if written > 0 && w.pipes[0].chunks.currentRate() < fastest {
			w.Flush()
		}
		if err := passChunk(w.request.Context(), w.pipes, float64(len(piece))); err != nil {
			return written, err
		}
		var n int
		n, err = w.ResponseWriter.Write(piece)
		written += n
	}
	return written, err
}

// Flush leaves a failure for the next Write to report.
func (w *writer) Flush() { _ = http.NewResponseController(w.ResponseWriter).Flush() }

// Unwrap serves http.ResponseController.
func (w *writer) Unwrap() http.ResponseWriter { return w.ResponseWriter }
