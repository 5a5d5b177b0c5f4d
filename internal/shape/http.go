package shape

import (
	"context"
	"errors"
	"io"
	"net/http"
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
	b := &body{resp.Body, t.link, r.URL.Host, ctx, cancel}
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
}

func (b *body) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p[:min(len(p), b.link.scale.piece())])
	if n == 0 {
		return 0, err
	}
	if lost := errors.Join(b.link.open(b.ctx, b.addr), passChunk(b.ctx, b.link.downPipes(), n), b.link.open(b.ctx, b.addr)); lost != nil {
		return 0, lost
	}
	return n, err
}

func (b *body) Close() error {
	b.cancel()
	b.link.hold(b, false)
	return b.ReadCloser.Close()
}

// Handler holds back what a server sends, for the capacity that its receivers share: a radio, an
// uplink. pipeFor gives the pipe that a response crosses, or nil if it is not a chunk.
func Handler(next http.Handler, pipeFor func(*http.Request) *Pipe) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if pipe := pipeFor(r); pipe != nil {
			w = &writer{ResponseWriter: w, request: r, pipe: pipe, status: http.StatusOK}
		}
		next.ServeHTTP(w, r)
	})
}

type writer struct {
	http.ResponseWriter
	request *http.Request
	pipe    *Pipe
	status  int
}

func (w *writer) WriteHeader(status int) {
	w.status = status
	w.ResponseWriter.WriteHeader(status)
}

func (w *writer) Write(p []byte) (written int, err error) {
	if !carriesBytes(w.status) {
		return w.ResponseWriter.Write(p)
	}
	for written < len(p) && err == nil {
		piece := p[written:min(len(p), written+w.pipe.scale.piece())]
		if wait := w.pipe.chunks.take(float64(len(piece))); wait > 0 {
			w.Flush()
			if err := sleep(w.request.Context(), wait); err != nil {
				w.pipe.chunks.take(-float64(len(piece)))
				return written, err
			}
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
