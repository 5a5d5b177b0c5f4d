package multiplex

import (
	"net"
	"sync"
)

// resets tells a client of the calls that the server has given up. Nothing counts their memory any more, so
// only one of them waits for a client that doesn't read.
type resets struct {
	mu        sync.Mutex
	unsent    frames
	isSending bool
}

func (r *resets) send(conn net.Conn, call uint32) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.unsent.add(kindReset, call, nil)
	if r.unsent.size() > mostPayload {
		hangUp(conn)
	}
	if r.isSending {
		return
	}
	r.isSending = true
	for r.unsent.size() > 0 {
		batch := r.unsent
		r.unsent = frames{}
		r.mu.Unlock()
		_ = batch.send(conn) // A failure closes the connection.
		r.mu.Lock()
	}
	r.isSending = false
}
