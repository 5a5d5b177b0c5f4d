package portkeep

import (
	"bytes"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"syscall"
)

// An answer is one that has begun, and that the next program is to finish if this one ends.
type answer struct {
	// request is as it goes over the wire.
	request []byte
	// bodyAt is how many bytes had been written to the connection before the answer's body.
	bodyAt uint64
}

// Keep has the next program finish the answer to a request, if this one ends before Release. Call it when the
// header has been flushed, and before any of the body. It does nothing for a request that didn't come to a Port.
//
// The next program is given r as a new request, and must answer with the same body in the same writes. What the
// client has had of that is left out. So r may have headers added that say which body it is.
func Keep(r *http.Request) {
	c := connOf(r)
	if c == nil {
		return
	}
	err := c.keep(r)
	if err != nil {
		slog.Warn("a restart would cut an answer short", "error", err)
	}
}

// Release undoes Keep, if that was called. Until then the client doesn't see its connection closed.
func Release(r *http.Request) {
	c := connOf(r)
	if c != nil {
		c.release()
	}
}

// conn is a connection to a Port.
type conn struct {
	net.Conn
	socket syscall.Conn
	port   *Port
	id     uint64

	mu   sync.Mutex
	kept bool
	// resumed is nil unless the connection came from the last program.
	resumed *resumption
}

// A resumption is an answer that the last program began.
type resumption struct {
	answer
	unread *bytes.Reader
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

func connOf(r *http.Request) *conn {
	address, _ := r.Context().Value(http.LocalAddrContextKey).(ownAddress)
	return address.conn
}

func (c *conn) keep(r *http.Request) error {
	if c.port.keeper == nil {
		return nil
	}
	again := r.Clone(r.Context())
	again.Header.Set("Connection", "close") // The last program may have read some of the client's next request.
	var request bytes.Buffer
	err := again.Write(&request)
	if err != nil {
		return err
	}
	a := answer{request: request.Bytes()}
	if c.resumed != nil {
		a.bodyAt = c.resumed.bodyAt
		return c.entrust(a)
	}
	a.bodyAt, err = written(c.socket)
	if err != nil {
		return err
	}
	return c.entrust(a)
}

func (c *conn) entrust(a answer) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.kept = true
	return c.port.keeper.hold(c.id, c.socket, a)
}

func (c *conn) release() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.kept {
		c.kept = false
		c.port.keeper.drop(c.id)
	}
}

// resume takes up a connection that is in the middle of an answer.
func (c *conn) resume(a answer) error {
	total, err := written(c.socket)
	if err != nil {
		return err
	}
	c.resumed = &resumption{answer: a, unread: bytes.NewReader(a.request), had: total - a.bodyAt}
	if c.port.keeper == nil {
		return nil
	}
	return c.entrust(a)
}

func (c *conn) Read(b []byte) (int, error) {
	if c.resumed != nil && c.resumed.unread.Len() > 0 {
		return c.resumed.unread.Read(b)
	}
	return c.Conn.Read(b)
}

func (c *conn) Write(b []byte) (int, error) {
	if c.resumed == nil {
		return c.Conn.Write(b)
	}
	rest, err := c.resumed.leaveOut(b)
	if err != nil {
		c.release()
		return 0, err
	}
	n, err := c.Conn.Write(rest)
	return len(b) - len(rest) + n, err
}

var errRefused = errors.New("an answer that had begun has now been refused")

// leaveOut gives the part of a write that the client has not had.
func (r *resumption) leaveOut(b []byte) ([]byte, error) {
	for len(b) > 0 && !bytes.HasSuffix(r.header, []byte("\r\n\r\n")) {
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
