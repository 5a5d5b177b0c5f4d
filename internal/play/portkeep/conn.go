package portkeep

import (
	"bufio"
	"bytes"
	"errors"
	"net"
	"net/http"
	"net/http/httputil"
	"os"
	"slices"
	"sync"
	"syscall"
)

// A state says for how long the keeper holds a connection.
type state int

const (
	released   state = iota
	unanswered       // until its first write
	kept             // until Release
	ending           // until its next write is done
)

// conn is a connection to a Port.
type conn struct {
	net.Conn
	socket syscall.Conn
	port   *Port
	id     uint64

	firstRead sync.Once

	mu     sync.Mutex
	state  state
	answer answer
	// resumed is nil unless the connection came from the last program with a request.
	resumed *resumption
}

// A resumption is an answer that the last program began.
type resumption struct {
	unread   *bytes.Reader
	attached *os.File
	// begun is set if the client has had some of a header.
	begun bool
	// owed is the end of that header, if the client lacks it.
	owed []byte
	// header is what has been written again of that, and had the bytes of the body that are still to be left out.
	header []byte
	had    uint64
}

// ownAddress leads from a request to its connection: net/http gives handlers nothing else of it.
type ownAddress struct {
	net.Addr
	conn *conn
}

func (c *conn) LocalAddr() net.Addr { return ownAddress{c.Conn.LocalAddr(), c} }

// connOf gives nil under TLS too, since the next program would lack the connection's keys.
func connOf(r *http.Request) *conn {
	if r.TLS != nil {
		return nil
	}
	return connUnder(r)
}

func connUnder(r *http.Request) *conn {
	address, _ := r.Context().Value(http.LocalAddrContextKey).(ownAddress)
	return address.conn
}

func (c *conn) keep(r *http.Request) error {
	c.port.mendKeeper()
	c.mu.Lock()
	c.state = kept
	if c.resumed == nil {
		c.answer = answer{bodyAt: notBegun}
	}
	c.mu.Unlock()
	return c.amend(r)
}

func (c *conn) amend(r *http.Request) error {
	again := r.Clone(r.Context())
	again.RequestURI = ""                   // With a whole URL there, Host would be left out.
	again.Header.Set("Connection", "close") // The last program may have read some of the client's next request.
	request, err := httputil.DumpRequest(again, false)
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.answer.request = request
	return c.entrust()
}

// entrust needs the lock.
func (c *conn) entrust() error {
	k := c.port.keeper.Load()
	if k == nil || c.state == released {
		return nil
	}
	return k.hold(c.id, c.socket, c.answer)
}

func (c *conn) attach(by func(*keeper) error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	k := c.port.keeper.Load()
	if k == nil || c.state != kept {
		return nil
	}
	return by(k)
}

// noteFirstRequest tells the keeper of it while it is still in the socket. Only a GET that has come whole can be put again.
func (c *conn) noteFirstRequest() {
	b, err := peek(c.socket)
	if err != nil { // The read that follows fails too.
		return
	}
	r, err := http.ReadRequest(bufio.NewReader(bytes.NewReader(b)))
	if err != nil || r.Method != http.MethodGet || r.ContentLength != 0 {
		c.releaseIf(unanswered)
		return
	}
	warn(c.amend(r))
}

// noteHeader tells the keeper of a kept answer's first write before the client can see it.
func (c *conn) noteHeader(b []byte) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.state != kept || c.answer.bodyAt != notBegun {
		return nil
	}
	before, err := written(c.socket)
	if err != nil {
		return err
	}
	header, _, _ := bytes.Cut(b, []byte(headerEnd))
	c.answer.header = slices.Concat(header, []byte(headerEnd))
	c.answer.bodyAt = before + uint64(len(c.answer.header))
	return c.entrust()
}

func (c *conn) releaseIf(states ...state) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !slices.Contains(states, c.state) {
		return
	}
	c.state = released
	k := c.port.keeper.Load()
	if k != nil {
		k.drop(c.id)
	}
}

func (c *conn) finish() {
	c.mu.Lock()
	if c.state == kept && bytes.Contains(c.answer.header, []byte("\r\nTransfer-Encoding: chunked\r\n")) {
		c.state = ending
	}
	c.mu.Unlock()
	c.releaseIf(kept)
}

// resume takes up a connection that the last program has left.
func (c *conn) resume(left unfinished) error {
	a := left.answer
	if len(a.request) == 0 {
		return nil
	}
	discardUnread(c.socket) // The request may still be there.
	total, err := written(c.socket)
	if err != nil {
		return err
	}
	c.resumed = &resumption{unread: bytes.NewReader(a.request), attached: left.attached, begun: a.bodyAt != notBegun}
	switch {
	case total >= a.bodyAt:
		c.resumed.had = total - a.bodyAt
	case a.bodyAt-total == uint64(len(a.header)), !c.resumed.begun:
		c.resumed.begun = false
		a.header, a.bodyAt = nil, notBegun
	default:
		c.resumed.owed = a.header[uint64(len(a.header))-min(a.bodyAt-total, uint64(len(a.header))):]
	}
	c.answer = a
	return nil
}

func (c *conn) Read(b []byte) (int, error) {
	if c.resumed == nil {
		c.firstRead.Do(c.noteFirstRequest)
	} else if c.resumed.unread.Len() > 0 {
		return c.resumed.unread.Read(b)
	}
	return c.Conn.Read(b)
}

// Close leaves the connection open for the next program, if that is to answer on it.
func (c *conn) Close() error {
	if !c.port.isLeaving() {
		c.releaseIf(unanswered, ending)
	}
	if c.resumed != nil {
		_ = c.resumed.attached.Close() // There may be none, or it has been read.
	}
	return c.Conn.Close()
}

func (c *conn) Write(b []byte) (int, error) {
	n, err := c.write(b)
	if err == nil {
		c.releaseIf(ending)
	}
	return n, err
}

func (c *conn) write(b []byte) (int, error) {
	c.releaseIf(unanswered)
	if c.resumed == nil || !c.resumed.begun {
		warn(c.noteHeader(b))
		return c.Conn.Write(b)
	}
	rest, err := c.resumed.leaveOut(b)
	if err == nil && len(c.resumed.owed) > 0 {
		_, err = c.Conn.Write(c.resumed.owed)
		c.resumed.owed = nil
	}
	if errors.Is(err, errRefused) {
		c.releaseIf(kept, ending)
	}
	if err != nil {
		return 0, err
	}
	n, err := c.Conn.Write(rest)
	return len(b) - len(rest) + n, err
}

var errRefused = errors.New("an answer that had begun has now been refused")

// leaveOut gives the part of a write that the client has not had.
func (r *resumption) leaveOut(b []byte) ([]byte, error) {
	for len(b) > 0 && !bytes.HasSuffix(r.header, []byte(headerEnd)) {
		r.header = append(r.header, b[0])
		b = b[1:]
	}
	if len(b) > 0 && !bytes.HasPrefix(r.header, []byte("HTTP/1.1 2")) {
		return nil, errRefused
	}
	had := min(r.had, uint64(len(b)))
	r.had -= had
	return b[had:], nil
}
