package multiplex

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
)

// A Server answers the calls of one connection.
type Server struct {
	Conn    net.Conn
	Handler http.Handler
	// Alive is called before a ping is answered. It blocks if the program is stuck, which is then silent.
	Alive func()
	// Aside, unless it is nil, gives the connection for copies of questions and verdicts, or nil while there is none.
	Aside func() net.Conn

	// places has a token for each handler that is running, whether or not its call has been abandoned.
	places chan struct{}
	// open counts the calls that neither side has ended. It is never above the client's own count.
	open   atomic.Int32
	resets resets
	aside  atomic.Pointer[aside]

	// beginning guards latest, the highest call that has come in its place, and early, those that have come only by the aside.
	beginning sync.Mutex
	latest    uint32
	early     map[uint32]bool

	mu       sync.Mutex
	calls    map[uint32]*answer
	draining bool
}

// Serve returns once the connection has ended, which ends its requests' contexts. Those derive from ctx.
func (s *Server) Serve(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer hangUp(s.Conn)
	s.places = make(chan struct{}, mostCalls)
	in := frameReader{Reader: s.Conn}
	for {
		p, err := in.prefix()
		if err != nil || s.takeFrame(ctx, &in, p) != nil {
			return
		}
	}
}

// Drain closes the connection as soon as no call is open.
func (s *Server) Drain() {
	s.mu.Lock()
	s.draining = true
	idle := len(s.calls) == 0
	s.mu.Unlock()
	if idle {
		hangUp(s.Conn)
	}
}

func (s *Server) call(number uint32) *answer {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.calls[number]
}

func (s *Server) takeFrame(ctx context.Context, in *frameReader, p prefix) error {
	payload, err := in.payload(p)
	if err != nil {
		return err
	}
	open := s.call(p.call)
	switch {
	case p.kind == kindPing:
		s.Alive()
		return sendFrame(s.Conn, kindPing, 0, nil)
	case p.kind == kindRequest:
		return s.beginInPlace(ctx, p.call, payload)
	case p.kind != kindData && p.kind != kindReset && p.kind != kindMore:
		return errProtocol
	case open == nil: // It has just been answered.
		return nil
	case p.kind == kindReset:
		open.close()
		open.cancel()
		return nil
	case p.kind == kindMore:
		open.grant(moreBytes)
		return nil
	case open.closed.Load(): // Nobody will read its body.
		return nil
	}
	return open.upload.take(payload)
}

func (s *Server) begin(ctx context.Context, call uint32, payload []byte) error {
	var head requestHead
	err := heads.Unmarshal(payload, &head)
	if err != nil {
		return err
	}
	request, err := head.request()
	if err != nil {
		return err
	}
	if int(s.open.Add(1)) > mostCalls+len(s.early) {
		return fmt.Errorf("%w: over %d open calls", errProtocol, mostCalls)
	}
	s.places <- struct{}{} // This waits only for a handler whose call has ended, and which so needs no further frame.
	a := &answer{server: s, call: call, header: http.Header{}, bodiless: head.Method == http.MethodHead, credited: make(chan struct{}, 1)}
	a.credit.Store(mostUnread)
	a.ctx, a.cancel = context.WithCancel(ctx)
	if len(head.Body) == 0 && head.Length > 0 {
		a.upload = newUpload(a, head.Length)
		request.Body = a.upload
	}
	s.mu.Lock()
	if s.calls == nil {
		s.calls = map[uint32]*answer{}
	}
	s.calls[call] = a
	s.mu.Unlock()
	go s.handle(a, request.WithContext(a.ctx))
	return nil
}

func (h *requestHead) request() (*http.Request, error) {
	target, err := url.ParseRequestURI(h.Target)
	if err != nil {
		return nil, err
	}
	partial := len(h.Body) > 0 && int64(len(h.Body)) != h.Length
	if h.Length < 0 || partial {
		return nil, fmt.Errorf("%w: a body of %d bytes, and a length of %d", errProtocol, len(h.Body), h.Length)
	}
	r := &http.Request{Method: h.Method, URL: target, RequestURI: h.Target, Header: h.Header, ContentLength: h.Length}
	r.Proto, r.ProtoMajor = Protocol, 2
	r.Body = io.NopCloser(bytes.NewReader(h.Body))
	if r.Header == nil {
		r.Header = http.Header{}
	}
	return r, nil
}

func (s *Server) handle(a *answer, r *http.Request) {
	defer s.end(a)
	defer func() {
		if recover() != nil { // As in net/http, that ends only the request.
			a.reset()
		}
	}()
	growStack(a.call)
	s.Handler.ServeHTTP(a, r)
	_ = a.Finish() // The client has gone, or has been told.
}

func (s *Server) end(a *answer) {
	a.cancel()
	s.mu.Lock()
	delete(s.calls, a.call)
	draining := s.draining
	s.mu.Unlock()
	<-s.places
	if draining || a.header.Get("Connection") == "close" {
		s.Drain()
	}
}

// growStack has a handler's stack grow once, while there is nothing on it to move.
//
//go:noinline
func growStack(at uint32) byte {
	var frame [6 << 10]byte
	frame[at%uint32(len(frame))] = 1
	return frame[0]
}
