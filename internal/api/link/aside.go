package link

import (
	"net"
	"time"
)

// asideNumber is what the aside joins as.
const asideNumber = 0xff

// An aside is a connection beside the lanes, for a few bytes that must not wait while the stream mends a loss. It is opened
// at the first loss, and carries nothing else. TLS doesn't cover it.
type aside struct {
	conn          net.Conn
	wanted, asked bool
	// read is nil at the end that accepted.
	read func(net.Conn)
}

// WantAside has the end that accepted ask for an aside, once its path has lost a packet.
func (c *Conn) WantAside() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.aside.wanted = true
}

// Aside gives the end that accepted its aside, or nil while there is none.
func (c *Conn) Aside() net.Conn {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.aside.conn
}

// OnAside has the end that dialled open an aside when it is asked to, and call read with it in the background.
func (c *Conn) OnAside(read func(net.Conn)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.aside.read = read
}

// askForAside needs the lock, as do those below.
func (c *Conn) askForAside() {
	a := &c.aside
	if a.wanted && !a.asked && c.knowsLanes && c.listener.mayInvite(1) {
		a.asked = true
		go c.tell(kindInviteAside, 0)
	}
}

func (c *Conn) dialAside() {
	a := &c.aside
	if a.read == nil || a.asked {
		return
	}
	a.asked = true
	go c.dialLane(asideNumber, func(conn net.Conn) bool {
		if !c.closed {
			a.conn = conn
			go a.read(conn)
		}
		return !c.closed
	})
}

func (c *Conn) takeAside(conn net.Conn) bool {
	if c.closed || !c.aside.asked || c.aside.conn != nil {
		return false
	}
	c.aside.conn, c.window.aim = conn, hastyQueue
	_ = conn.SetDeadline(time.Time{}) // If it fails, so does its first use.
	return true
}
