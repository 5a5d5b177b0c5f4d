package wire

// net/http parses an HTTP/1 header before any handler sees it, and one of many short fields then takes 25 times its
// bytes. So a connection takes further seats as its header comes. A caller with a credential gets them back when that
// request has ended. A stranger keeps them, since what was read may have had the start of its next header.

const (
	// usualHeader covers the end of a handshake, and a request with a pass.
	usualHeader = 2 << 10
	// headerPerSeat, once parsed, may take as much as a connection does.
	headerPerSeat = 1 << 10
	// mostHeader is what net/http reads of one. What follows is a body.
	mostHeader = 20 << 10
)

// headerMeter is guarded by its connection's lock.
type headerMeter struct {
	// isFramed is set for a protocol that bounds its own headers.
	isFramed bool
	// isKnown is set once a request has shown a credential.
	isKnown bool
	bytes   int
	seats   int64
}

// chargeHeader takes bytes that have been read, and reports whether there is room for them.
func (c *conn) chargeHeader(bytes int) bool {
	more := c.seatsForHeader(bytes)
	return more == 0 || c.room.take(&c.seat, c.room.sizeOf(&c.seat)+more)
}

func (c *conn) seatsForHeader(bytes int) (more int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	h := &c.header
	if h.isFramed || h.isKnown && c.requests > 0 || c.answered.Load() == nil {
		return 0
	}
	h.bytes = min(h.bytes+bytes, mostHeader)
	more = int64(max(h.bytes-usualHeader, 0)/headerPerSeat) - h.seats
	h.seats += more
	return more
}

// releaseHeader comes at the end of each request.
func (c *conn) releaseHeader() {
	c.mu.Lock()
	var seats int64
	c.header.bytes = 0
	if c.header.isKnown {
		seats, c.header.seats = c.header.seats, 0
	}
	c.mu.Unlock()
	if seats > 0 {
		c.room.shrink(&c.seat, seats)
	}
}

func (c *conn) describeCaller(isFramed, isKnown bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.header.isFramed, c.header.isKnown = isFramed, isKnown
}
