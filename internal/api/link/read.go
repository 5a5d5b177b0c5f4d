package link

import (
	"bytes"
	"errors"
	"io"
	"math"
	"os"
	"sync"
)

const (
	// inviteAfter bytes have come, an end that takes uploads sends its token. Shorter ones end before a lane would help.
	inviteAfter = 128 << 10
	// mostHello is the largest TLS record. A longer first one is not searched.
	mostHello = 16 << 10
)

// A reader follows the stream from lane to lane. It reads only the lane whose turn it is, so what comes early waits in the
// kernel, and holds its sender back as on any connection.
type reader struct {
	mu   sync.Mutex
	turn *lane
	// header is the present record's, of which have bytes have come. left counts what has yet to come after it.
	header     header
	have, left int
	// body collects a record that is for us.
	body []byte
	// begun is set after the first record. came counts the stream's bytes, up to inviteAfter.
	begun bool
	came  int
	// isPlain is set for a caller that doesn't know of lanes. Its bytes aren't looked at.
	isPlain bool
	failed  error
}

// Read implements net.Conn.
func (c *Conn) Read(p []byte) (n int, err error) {
	r := &c.in
	r.mu.Lock()
	defer r.mu.Unlock()
	for n == 0 && err == nil && len(p) > 0 && r.failed == nil {
		l := r.turn
		var used int
		switch {
		case len(l.unread) > 0:
			used, n = c.take(p, l.unread[:min(len(l.unread), len(p))])
			l.unread = l.unread[used:]
		case r.isPlain:
			return l.Read(p)
		default:
			var came int
			came, err = l.Read(p)
			used, n = c.take(p, p[:came])
			if used < came {
				l.buffer = append(l.buffer[:0], p[used:came]...)
				l.unread, err = l.buffer, nil // The error will come again.
			}
		}
	}
	if n == 0 && r.failed != nil {
		return 0, r.failed
	}
	if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		c.setLimit(math.MaxInt64) // No more credit can come, and only a write finds out that the reader has gone.
	}
	c.countUpload(n)
	c.countRead(n)
	return n, err
}

// take moves the stream's bytes to p from a lane's, which may lie at p too. It stops when the turn passes to another lane.
func (c *Conn) take(p, from []byte) (used, n int) {
	r := &c.in
	for l := r.turn; used < len(from) && r.turn == l && r.failed == nil; {
		part, inHeader := from[used:], r.have < headerBytes
		switch {
		case r.isPlain:
			return len(from), n + copy(p[n:], part)
		case inHeader:
			part = part[:copy(r.header[r.have:], part)]
			r.have += len(part)
			r.left = r.header.length()
			c.checkHeader()
		default:
			part = part[:min(len(part), r.left)]
			r.left -= len(part)
		}
		isStream := !r.header.isOurs() || r.header.kind() == kindPiece && !inHeader
		if !inHeader && !r.isPlain && (!isStream || c.awaitsHello()) {
			r.body = append(r.body, part...)
		}
		used += len(part)
		if isStream {
			n += copy(p[n:], part)
		}
		if r.have == headerBytes && r.left == 0 && r.failed == nil && !r.isPlain {
			r.failed = c.endRecord()
			r.have, r.body, r.begun = 0, nil, true
		}
	}
	return used, n
}

func (c *Conn) awaitsHello() bool { return c.listener != nil && !c.in.begun }

// checkHeader bounds what a record can make us hold. It is called for each part of a header.
func (c *Conn) checkHeader() {
	r := &c.in
	h, isWhole := &r.header, r.have == headerBytes
	switch {
	case c.awaitsHello() && h.kind() != kindJoin:
		r.isPlain = h.kind() != kindHandshake || isWhole && h.length() > mostHello
		if h.isOurs() {
			r.failed = errProtocol
		}
	case isWhole && h.isOurs() && h.kind() != kindPiece && h.length() != len(token{}):
		r.failed = errProtocol
	}
}

func (c *Conn) endRecord() error {
	r := &c.in
	h := &r.header
	switch {
	case c.awaitsHello() && h.kind() == kindJoin:
		c.listener.join(c, token(r.body), h.names())
		return io.EOF
	case c.awaitsHello():
		r.isPlain = !bytes.Contains(r.body, []byte(protocol))
		c.mu.Lock()
		defer c.mu.Unlock()
		c.knowsLanes = !r.isPlain
	case h.kind() == kindPiece:
		c.mu.Lock()
		defer c.mu.Unlock()
		next := c.lane(h.names())
		if next == nil {
			return errProtocol
		}
		if next != r.turn {
			OnSocket(r.turn.Conn, func(fd int) { putOff(fd, true) })
			OnSocket(next.Conn, func(fd int) { putOff(fd, false) })
		}
		r.turn, c.hasSpread = next, c.hasSpread || next.number > 0
	case h.isOurs() && c.dialler != nil:
		return c.hear(h.kind(), h.names(), token(r.body))
	case h.kind() == kindCredit:
		c.hearCredit(r.body)
	case h.isOurs():
		return errProtocol
	}
	return nil
}

// countUpload lets a caller that sends much open lanes.
func (c *Conn) countUpload(bytes int) {
	r := &c.in
	if c.listener == nil || !c.listener.options.Uploads || r.isPlain || r.came >= inviteAfter {
		return
	}
	r.came += bytes
	if r.came >= inviteAfter {
		go c.tell(kindInvite, 1)
	}
}
