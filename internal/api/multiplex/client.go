package multiplex

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
)

// A Client is an http.RoundTripper over one connection. A request's body must have a known length.
type Client struct {
	conn net.Conn
	// life ends with the connection, and has the reason.
	life   context.Context //nolint:containedctx // No call owns it.
	end    context.CancelCauseFunc
	places chan struct{}
	aside  atomic.Pointer[aside]

	mu    sync.Mutex
	calls map[uint32]*call
	last  uint32
}

// NewClient takes a connection over. Closing that ends the client.
func NewClient(conn net.Conn) *Client {
	c := &Client{conn: conn, places: make(chan struct{}, mostCalls), calls: map[uint32]*call{}}
	c.life, c.end = context.WithCancelCause(context.Background())
	go c.listen()
	return c
}

// Err is nil for as long as the connection can be used.
func (c *Client) Err() error { return context.Cause(c.life) }

// Ping asks the server for a sign of life, which is some bytes on the connection. It does not wait for them.
func (c *Client) Ping() error { return sendFrame(c.conn, kindPing, 0, nil) }

// RoundTrip implements http.RoundTripper.
func (c *Client) RoundTrip(r *http.Request) (*http.Response, error) {
	head, err := headOf(r)
	if err != nil {
		return nil, err
	}
	call, err := c.open(r)
	if err != nil {
		return nil, err
	}
	var first frames
	err = first.addValue(kindRequest, call.number, head)
	if err == nil {
		if head.Length == 0 {
			c.aside.Load().send(kindRequest, call.number, first.buffer.Bytes()[prefixBytes:])
		}
		err = first.send(c.conn)
	}
	if err != nil {
		call.finish(err)
		return nil, err
	}
	if head.Length > inlineBytes {
		go call.upload(r.Body, head.Length)
	}
	return call.await(r.Context())
}

// headOf reads and closes the request's body if that is short.
func headOf(r *http.Request) (requestHead, error) {
	head := requestHead{Method: r.Method, Target: r.URL.RequestURI(), Header: r.Header, Length: r.ContentLength}
	if r.Body == nil || r.Body == http.NoBody || head.Length > inlineBytes {
		return head, nil
	}
	defer r.Body.Close()
	if head.Length <= 0 {
		return head, errors.New("a request's body needs a length")
	}
	head.Body = make([]byte, head.Length)
	_, err := io.ReadFull(r.Body, head.Body)
	return head, err
}

// open waits for a place among the calls.
func (c *Client) open(r *http.Request) (*call, error) {
	err := context.Cause(r.Context())
	if err != nil {
		return nil, err
	}
	select {
	case c.places <- struct{}{}:
	case <-r.Context().Done():
		return nil, context.Cause(r.Context())
	case <-c.life.Done():
		return nil, c.Err()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.Err() != nil { // It would never be ended.
		return nil, c.Err()
	}
	c.last++
	c.calls[c.last] = newCall(c, c.last, r)
	return c.calls[c.last], nil
}

// release gives a call's place to the next.
func (c *Client) release(number uint32) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.calls, number)
	<-c.places
}

func (c *Client) listen() {
	in := frameReader{Reader: c.conn}
	var err error
	for err == nil {
		err = c.takeFrame(&in)
	}
	if errors.Is(err, io.EOF) { // That would pass for the end of a body.
		err = io.ErrUnexpectedEOF
	}
	c.end(err)
	hangUp(c.conn)
	for _, open := range c.openCalls() {
		open.finish(err)
	}
}

func (c *Client) openCalls() (calls []*call) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, open := range c.calls {
		calls = append(calls, open)
	}
	return calls
}

func (c *Client) call(number uint32) *call {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.calls[number]
}

func (c *Client) takeFrame(in *frameReader) error {
	p, err := in.prefix()
	if err != nil {
		return err
	}
	open := c.call(p.call)
	if open == nil { // It is a ping, or its call has been abandoned.
		return copyFrom(in, p.length, func([]byte) {})
	}
	if p.kind == kindData && !open.expects(p.length) {
		return errProtocol
	}
	if p.kind == kindData {
		return copyFrom(in, p.length, open.receive)
	}
	payload, err := in.payload(p)
	if err != nil {
		return err
	}
	return open.hear(p.kind, payload)
}

var scratches = sync.Pool{New: func() any { return new([mostPayload]byte) }}

// copyFrom passes so many bytes on as they come.
func copyFrom(in io.Reader, length int, take func([]byte)) error {
	scratch, _ := scratches.Get().(*[mostPayload]byte)
	defer scratches.Put(scratch)
	for length > 0 {
		n, err := in.Read(scratch[:min(length, len(scratch))])
		take(scratch[:n])
		length -= n
		if err != nil && length > 0 {
			return err
		}
	}
	return nil
}
