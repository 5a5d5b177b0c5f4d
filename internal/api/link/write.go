package link

import (
	"context"
	"net"
	"os"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/base/pause"
)

const (
	// A write of under smallWrite bytes doesn't wait for the window, and leaves the turn with a lane that has room. So a message is
	// not held up, and a second one behind it shows TCP at once if the first was lost.
	smallWrite = 2 << 10
	// bulkAfter bytes, a connection has more than a handshake and short answers.
	bulkAfter = 8 << 10
	// A piece is what its lane carries in pieceTime seconds or half a round trip, within these bounds in packets and bytes.
	// The stream waits for each, so a longer one would hold up what the other lanes have brought.
	pieceTime             = 0.015
	leastPiece, mostPiece = 2, 48 << 10
)

var pieces = sync.Pool{New: func() any { return new([headerBytes + mostPiece]byte) }}

// Write implements net.Conn. It waits while the window is full.
func (c *Conn) Write(p []byte) (written int, err error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	if len(p) >= smallWrite {
		err = c.prepare()
	}
	if err == nil {
		written, err = c.spread(p)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.credit.written += int64(written)
	return written, err
}

// prepare waits for room. Before its first bulk, the end that accepted shows that it knows of lanes.
func (c *Conn) prepare() error {
	c.mu.Lock()
	isDue := c.listener != nil && c.knowsLanes && c.token == token{} && c.credit.written >= bulkAfter
	c.mu.Unlock()
	if isDue {
		err := c.sendRecord(kindInvite, 1, c.listener.enter(c))
		if err != nil {
			return err
		}
	}
	return c.awaitRoom()
}

func (c *Conn) sendRecord(kind, names uint8, body token) error {
	n, err := c.send(c.turn, appendRecord(nil, kind, names, body[:]))
	if err != nil && n > 0 { // A part of it has gone. Otherwise what has come can still be read.
		_ = c.Close()
	}
	return err
}

func (c *Conn) spread(p []byte) (written int, err error) {
	for written < len(p) {
		size, next := c.cut(len(p) - written)
		if written == 0 && size == len(p) && next == c.turn {
			return c.send(c.turn, p)
		}
		size = min(size, mostPiece)
		buffer, _ := pieces.Get().(*[headerBytes + mostPiece]byte)
		_, err = c.send(c.turn, appendRecord(buffer[:0], kindPiece, next.number, p[written:written+size]))
		pieces.Put(buffer)
		if err != nil { // The other end could no longer tell where a record begins.
			_ = c.Close()
			return written, err
		}
		written, c.turn = written+size, next
	}
	return written, nil
}

func (c *Conn) send(l *lane, p []byte) (int, error) {
	n, err := l.Write(p)
	c.mu.Lock()
	defer c.mu.Unlock()
	l.socket.inFlight += n
	c.window.wrote(time.Now(), n)
	return n, err
}

// cut gives how many of so many bytes go on the lane whose turn it is, and the lane that will then be the least full. To
// name it now costs nothing: whatever holds that lane up holds up the stream before these bytes, too.
func (c *Conn) cut(bytes int) (size int, next *lane) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.lanes) == 1 || bytes < smallWrite && c.turn.socket.fullness(bytes) < 1 {
		return bytes, c.turn
	}
	if c.isProxied {
		return min(bytes, mostPiece), c.after(c.turn)
	}
	size = min(bytes, c.turn.socket.piece())
	next, least := c.turn, c.turn.socket.fullness(size)
	for _, l := range c.lanes {
		if l != nil && l.usable && l != c.turn && l.socket.fullness(0) < least {
			next, least = l, l.socket.fullness(0)
		}
	}
	c.hasSpread = c.hasSpread || next.number > 0
	return size, next
}

// after gives the next usable lane, round and round. The caller holds the lock.
func (c *Conn) after(l *lane) *lane {
	for _, next := range c.lanes[l.number+1:] {
		if next != nil && next.usable {
			return next
		}
	}
	return c.lanes[0]
}

func (c *Conn) awaitRoom() error {
	for {
		room, wait := c.Room()
		c.mu.Lock()
		closed, deadline, hasCredit := c.closed, c.writeDeadline, c.hasCredit()
		c.mu.Unlock()
		switch {
		case room > 0 && hasCredit:
			return nil
		case closed:
			return net.ErrClosed
		case !deadline.IsZero() && time.Now().After(deadline):
			return os.ErrDeadlineExceeded
		case room > 0:
			pause.Unless(context.Background(), pause.Seconds(rarestLook), c.credit.raised)
		default:
			time.Sleep(wait)
		}
	}
}

// Room gives the most to write at once, or else how long to wait before asking again. It is for a caller that wants
// to choose its bytes at the last moment.
func (c *Conn) Room() (bytes int, wait time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	if c.window.lookIsDue(now) {
		c.look(now)
	}
	return c.window.room(now)
}

// Restart is for a path that may have changed severalfold since it was last used. It takes a guess at its rate, in bytes a second.
func (c *Conn) Restart(rate float64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.window.restart(rate)
}

// Paced says that the caller keeps to a rate which it knows its own link to carry, so that a queue on the way is another's.
// The window then does not fall below so many bytes. With 0 it may again.
func (c *Conn) Paced(leastWindow int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.window.least = leastWindow
}
