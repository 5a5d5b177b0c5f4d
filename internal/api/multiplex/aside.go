package multiplex

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/tls"
	"encoding/binary"
	"net"
	"sync"
	"time"
)

// While TCP mends a loss, all that lies behind it waits. So a request without a body, and the head of an answer that has no bytes
// yet, also go by a connection that carries nothing else. That is a question and its verdict. The other end takes whichever
// comes first. Copies are sealed with keys from the TLS session, which spares a second handshake.
const (
	asideLabel = "EXPORTER-roadside-aside"
	// asideWait is how long a full aside may hold a frame up, once. It is then done without.
	asideWait = 20 * time.Millisecond
	// mostEarly calls may have been begun by their copies, and have yet to come in their places.
	mostEarly = 4
)

// An aside is one end of that connection. Any failure closes it, and only it.
type aside struct {
	conn net.Conn
	in   seal
	// mu keeps sealing and sending in one order.
	mu  sync.Mutex
	out seal
}

// A seal numbers the frames of one direction, so that none can be repeated or left out.
type seal struct {
	cipher.AEAD
	frames uint64
}

// newAside gives nil if main has no keys for it.
func newAside(main, conn net.Conn, isServer bool) *aside {
	secure, isSecure := main.(*tls.Conn)
	if !isSecure {
		return nil
	}
	const keyBytes = 32
	state := secure.ConnectionState()
	keys, err := state.ExportKeyingMaterial(asideLabel, nil, 2*keyBytes)
	if err != nil {
		return nil
	}
	a := &aside{conn: conn, in: newSeal(keys[:keyBytes]), out: newSeal(keys[keyBytes:])}
	if isServer {
		a.in, a.out = a.out, a.in
	}
	return a
}

func newSeal(key []byte) seal {
	block, _ := aes.NewCipher(key) // These fail only for a wrong size.
	aead, _ := cipher.NewGCM(block)
	return seal{AEAD: aead}
}

// nonce also binds the next frame to its call.
func (s *seal) nonce(call uint32) []byte {
	s.frames++
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, s.frames), call)
}

// send does nothing on a nil aside.
func (a *aside) send(k kind, call uint32, payload []byte) {
	if a == nil || len(payload)+a.out.Overhead() > mostPayload {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	_ = a.conn.SetWriteDeadline(time.Now().Add(asideWait)) // If it fails, so does the write.
	_ = sendFrame(a.conn, k, call, a.out.Seal(nil, a.out.nonce(call), payload, nil))
}

// read passes the copies on until one of them fails.
func (a *aside) read(take func(call uint32, payload []byte) error) {
	defer a.conn.Close()
	for in := (frameReader{Reader: a.conn}); ; {
		var payload []byte
		p, err := in.prefix()
		if err == nil {
			payload, err = in.payload(p)
		}
		if err == nil {
			payload, err = a.in.Open(payload[:0], a.in.nonce(p.call), payload, nil)
		}
		if err != nil || take(p.call, payload) != nil {
			return
		}
	}
}

// UseAside sends and takes copies on a connection, until that ends.
func (c *Client) UseAside(conn net.Conn) {
	a := newAside(c.conn, conn, false)
	if a == nil {
		return
	}
	c.aside.Store(a)
	defer c.aside.Store(nil)
	a.read(func(number uint32, head []byte) error {
		if open := c.call(number); open != nil {
			return open.hearHead(head, true)
		}
		return nil
	})
}

// findAside takes the aside into use, once there is one.
func (s *Server) findAside(ctx context.Context) {
	if s.Aside == nil || s.aside.Load() != nil || s.Aside() == nil {
		return
	}
	a := newAside(s.Conn, s.Aside(), true)
	if a != nil {
		s.aside.Store(a)
		go a.read(func(call uint32, payload []byte) error { return s.beginEarly(ctx, call, payload) })
	}
}

// beginEarly begins a call by its copy, unless it may have come in its place. That one will do if the server is busy.
func (s *Server) beginEarly(ctx context.Context, call uint32, payload []byte) error {
	s.beginning.Lock()
	defer s.beginning.Unlock()
	if call <= s.latest || s.early[call] || len(s.early) >= mostEarly || len(s.places) >= mostCalls/2 {
		return nil
	}
	if s.early == nil {
		s.early = map[uint32]bool{}
	}
	s.early[call] = true
	err := s.begin(ctx, call, payload)
	if err != nil {
		delete(s.early, call)
	}
	return err
}

// beginInPlace begins a call, unless its copy has.
func (s *Server) beginInPlace(ctx context.Context, call uint32, payload []byte) error {
	s.findAside(ctx)
	s.beginning.Lock()
	defer s.beginning.Unlock()
	s.latest = max(s.latest, call)
	if s.early[call] {
		delete(s.early, call)
		return nil
	}
	if s.call(call) != nil {
		return errProtocol
	}
	return s.begin(ctx, call, payload)
}
