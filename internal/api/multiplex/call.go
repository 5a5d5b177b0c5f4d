package multiplex

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math"
	"net/http"
	"strconv"
	"sync"
)

// A call is a client's side of one request, and the body of its answer.
type call struct {
	client  *Client
	number  uint32
	request *http.Request
	// unwatch stops following the request's context.
	unwatch func() bool

	mu      sync.Mutex
	changed sync.Cond
	answer  *http.Response // nil until its head has come
	// headed is set once it has come in its place, and not only by the aside.
	headed bool
	unread bytes.Buffer
	// room is what is left of a waiting reader's buffer. Bytes go straight there.
	room []byte
	// received counts the answer's bytes, and parts those of the request that the server has room for.
	received int64
	parts    int
	// allowed is the bytes of the answer that the server may send.
	allowed int64
	// ended is what a reader gets after the last byte. It is io.EOF for a whole answer.
	ended   error
	trailer http.Header
}

func newCall(client *Client, number uint32, r *http.Request) *call {
	c := &call{client: client, number: number, request: r, parts: partsAhead, allowed: mostUnread}
	c.changed.L = &c.mu
	return c
}

// await gives the answer once its head has come. From now on the end of ctx abandons the call.
func (c *call) await(ctx context.Context) (*http.Response, error) {
	c.unwatch = context.AfterFunc(ctx, func() { c.abandon(context.Cause(ctx)) })
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.answer == nil && c.ended == nil {
		c.changed.Wait()
	}
	if c.answer == nil {
		c.unwatch()
		return nil, c.ended
	}
	return c.answer, nil
}

// stop reports whether the call was still going on.
func (c *call) stop(why error) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ended != nil {
		return false
	}
	c.ended = why
	c.changed.Broadcast()
	return true
}

// finish ends a call that the server needs no word of.
func (c *call) finish(why error) {
	if c.stop(why) {
		c.client.release(c.number)
	}
}

// abandon tells the server before the next call can take this one's place. It does not wait for that.
func (c *call) abandon(why error) {
	if !c.stop(why) {
		return
	}
	go func() {
		_ = sendFrame(c.client.conn, kindReset, c.number, nil) // A failure ends the connection.
		c.client.release(c.number)
	}()
}

func (c *call) upload(body io.ReadCloser, length int64) {
	defer body.Close()
	part := make([]byte, mostPayload)
	for length > 0 && c.awaitRoom() {
		part = part[:min(length, mostPayload)]
		_, err := io.ReadFull(body, part)
		if err == nil {
			err = sendFrame(c.client.conn, kindData, c.number, part)
		}
		if err != nil {
			c.abandon(fmt.Errorf("the request's body: %w", err))
		}
		length -= int64(len(part))
	}
}

// awaitRoom reports false once the call has ended.
func (c *call) awaitRoom() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.parts == 0 && c.ended == nil {
		c.changed.Wait()
	}
	c.parts--
	return c.ended == nil
}

// hear takes a frame other than data.
func (c *call) hear(k kind, payload []byte) error {
	switch k {
	case kindHead:
		return c.hearHead(payload, false)
	case kindEnd:
		return c.hearEnd(payload)
	case kindReset:
		c.finish(errReset)
	case kindMore:
		c.mu.Lock()
		defer c.mu.Unlock()
		c.parts++
		c.changed.Broadcast()
	default:
		return errProtocol
	}
	return nil
}

func (c *call) hearHead(payload []byte, isCopy bool) error {
	var head answerHead
	err := heads.Unmarshal(payload, &head)
	if err != nil {
		return err
	}
	length, err := strconv.ParseInt(head.Header.Get("Content-Length"), 10, 64)
	if err != nil || length < 0 {
		length = -1
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.headed && !isCopy {
		return errProtocol
	}
	c.headed = c.headed || !isCopy
	if c.answer != nil {
		return nil
	}
	c.answer = &http.Response{
		StatusCode: head.Status, Status: fmt.Sprint(head.Status, " ", http.StatusText(head.Status)), Proto: Protocol, ProtoMajor: 2,
		Header: head.Header, ContentLength: length, Body: c, Request: c.request,
	}
	c.changed.Broadcast()
	return nil
}

func (c *call) hearEnd(payload []byte) error {
	var trailer http.Header
	err := heads.Unmarshal(payload, &trailer)
	if err != nil {
		return err
	}
	c.mu.Lock()
	answer, received := c.answer, c.received
	c.trailer = trailer
	c.mu.Unlock()
	if answer == nil {
		return errProtocol
	}
	counted := answer.ContentLength >= 0 && c.request.Method != http.MethodHead
	if counted && received != answer.ContentLength {
		c.finish(io.ErrUnexpectedEOF)
	} else {
		c.finish(io.EOF)
	}
	return nil
}

// expects reports whether the server may send so many more bytes.
func (c *call) expects(bytes int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.received+int64(bytes) <= c.allowed
}

func (c *call) receive(data []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ended == nil {
		n := copy(c.room, data)
		c.room = c.room[n:]
		c.unread.Write(data[n:])
		c.received += int64(len(data))
		c.changed.Broadcast()
	}
}

// allowMore gives the server the room that reading has made, if it needs any. The caller holds the lock.
func (c *call) allowMore() {
	needed := c.answer.ContentLength
	if needed < 0 {
		needed = math.MaxInt64
	}
	room := c.received - int64(c.unread.Len()) + mostUnread
	for c.ended == nil && c.allowed < needed && c.allowed+moreBytes <= room {
		c.allowed += moreBytes
		go func() { _ = sendFrame(c.client.conn, kindMore, c.number, nil) }() // A failure ends the connection.
	}
}

// Read gives all the bytes that have come before any error. The answer has its trailer from the first error on.
func (c *call) Read(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	n, _ := c.unread.Read(p) // Its only error is that it has none.
	c.room = p[n:]
	for n == 0 && len(p) > 0 && c.ended == nil {
		c.changed.Wait()
		n = len(p) - len(c.room)
	}
	c.room = nil
	if n == 0 && c.unread.Len() == 0 {
		c.answer.Trailer = c.trailer
		return 0, c.ended
	}
	c.allowMore()
	return n, nil
}

func (c *call) Close() error {
	c.unwatch()
	c.abandon(http.ErrBodyReadAfterClose)
	return nil
}
