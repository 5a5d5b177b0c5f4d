package portkeep

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"time"

	"velmora.example/roadside.git/internal/base/pause"
)

const headerEnd = "\r\n\r\n"

// mostDrainPause is how late the end of an answer can come to a client that has paused.
const mostDrainPause = 50 * time.Millisecond

// notBegun is the bodyAt of an answer of which nothing has been written.
const notBegun = math.MaxUint64

// An answer is one that the next program is to finish if this one ends.
type answer struct {
	// request is as it goes over the wire, and so is header, which is empty if the answer has not begun.
	request, header []byte
	// bodyAt is how many bytes go over the connection before the answer's body.
	bodyAt uint64
}

// Keep has the next program finish the answer to a request, if this one ends before Release. Call it before
// anything is written. It does nothing for a request that didn't come to a Port.
//
// The next program is given r as a new request, and must answer with the same body in the same writes. What the
// client has had of that is left out.
func Keep(r *http.Request) {
	c := connOf(r)
	if c != nil {
		warn(c.keep(r, c.resumed == nil))
	}
}

// Amend gives the next program r in place of the request that was kept. It may have headers added that say which body it is.
func Amend(r *http.Request) {
	c := connOf(r)
	if c != nil {
		warn(c.keep(r, false))
	}
}

// Socket writes to a request's connection past the server, and is nil for one that didn't come to a Port. Those bytes are
// part of a kept answer's body.
func Socket(r *http.Request) io.Writer {
	c := connOf(r)
	if c == nil {
		return nil
	}
	return c
}

// ResetAtClose says whether a request's connection is to end with a reset, which no client takes for the end of a body.
// That holds whichever process is the last to have the socket, and however it ends.
func ResetAtClose(r *http.Request, resets bool) {
	c := connOf(r)
	if c == nil {
		return
	}
	linger := -1
	if resets {
		linger = 0
	}
	_ = c.Conn.(*net.TCPConn).SetLinger(linger) // It fails only once the connection is closed.
}

// Written gives the bytes of a kept answer's body that its handler has written, with their framing.
func Written(r *http.Request) (n uint64, isKnown bool) {
	c := connOf(r)
	if c == nil {
		return 0, false
	}
	total, err := written(c.socket)
	if c.resumed != nil {
		total -= c.resumed.had
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return total - c.answer.bodyAt, err == nil && c.kept && total >= c.answer.bodyAt
}

// GoOnFrom says that the handler of a resumed request will not write again what Written had counted.
func GoOnFrom(r *http.Request, n uint64) {
	resumed := connOf(r).resumed
	resumed.had -= min(n, resumed.had)
}

// IsResumed reports a request that the last program had kept.
func IsResumed(r *http.Request) bool {
	c := connOf(r)
	return c != nil && c.resumed != nil
}

func warn(err error) {
	if err != nil {
		slog.Warn("a restart would cut an answer short", "error", err)
	}
}

// Drain waits until a kept answer has left its socket, or ctx ends. Call it before Release: once no process has a
// socket, the kernel drops what a client that has paused doesn't read within minutes.
func Drain(ctx context.Context, r *http.Request) {
	c := connOf(r)
	for wait := time.Millisecond; c != nil && hasUnsent(c.socket) && pause.For(ctx, wait); {
		wait = min(2*wait, mostDrainPause)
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

	mu sync.Mutex
	// The keeper has answer while kept is set.
	kept   bool
	answer answer
	// resumed is nil unless the connection came from the last program.
	resumed *resumption
}

// A resumption is an answer that the last program began.
type resumption struct {
	unread *bytes.Reader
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

func connOf(r *http.Request) *conn {
	address, _ := r.Context().Value(http.LocalAddrContextKey).(ownAddress)
	return address.conn
}

func (c *conn) keep(r *http.Request, isNew bool) error {
	again := r.Clone(r.Context())
	again.Header.Set("Connection", "close") // The last program may have read some of the client's next request.
	var request bytes.Buffer
	err := again.Write(&request)
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if isNew {
		c.answer = answer{bodyAt: notBegun}
	}
	c.answer.request = request.Bytes()
	return c.entrust()
}

// entrust needs the lock.
func (c *conn) entrust() error {
	if c.port.keeper == nil {
		return nil
	}
	c.kept = true
	return c.port.keeper.hold(c.id, c.socket, c.answer)
}

// noteHeader tells the keeper of a kept answer's first write before the client can see it.
func (c *conn) noteHeader(b []byte) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.kept || c.answer.bodyAt != notBegun {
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
	c.resumed = &resumption{unread: bytes.NewReader(a.request), begun: a.bodyAt != notBegun}
	switch {
	case total >= a.bodyAt:
		c.resumed.had = total - a.bodyAt
	case a.bodyAt-total == uint64(len(a.header)), !c.resumed.begun:
		c.resumed.begun = false
		a.header, a.bodyAt = nil, notBegun
	default:
		c.resumed.owed = a.header[uint64(len(a.header))-min(a.bodyAt-total, uint64(len(a.header))):]
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.answer = a
	return c.entrust()
}

func (c *conn) Read(b []byte) (int, error) {
	if c.resumed != nil && c.resumed.unread.Len() > 0 {
		return c.resumed.unread.Read(b)
	}
	return c.Conn.Read(b)
}

func (c *conn) Write(b []byte) (int, error) {
	if c.resumed == nil || !c.resumed.begun {
		warn(c.noteHeader(b))
		return c.Conn.Write(b)
	}
	rest, err := c.resumed.leaveOut(b)
	if err == nil && len(c.resumed.owed) > 0 {
		_, err = c.Conn.Write(c.resumed.owed)
		c.resumed.owed = nil
	}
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
