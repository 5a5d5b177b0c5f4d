package multiplex

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/tls"
	"encoding/binary"
	"net"
	"sync"
	"time"
)

// While TCP mends a loss, all that lies behind it waits. So the head of an answer that has no bytes yet, which is a verdict, also
// goes by a connection that carries nothing else, and the client takes whichever comes first. It is sealed with a key
// from the TLS session, which spares a second handshake.
const (
	asideLabel = "EXPORTER-roadside-aside"
	// asideWait is how long a full aside may hold an answer up, once. It is then done without.
	asideWait = 20 * time.Millisecond
)

// A seal numbers the frames of one aside, so that none can be repeated or left out.
type seal struct {
	cipher.AEAD
	frames uint64
}

func newSeal(conn net.Conn) (*seal, error) {
	secure, isSecure := conn.(*tls.Conn)
	if !isSecure {
		return nil, errProtocol
	}
	state := secure.ConnectionState()
	key, err := state.ExportKeyingMaterial(asideLabel, nil, 32)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	aead, err := cipher.NewGCM(block)
	return &seal{AEAD: aead}, err
}

// nonce also binds the next frame to its call.
func (s *seal) nonce(call uint32) []byte {
	s.frames++
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, s.frames), call)
}

// An asideWriter is a server's end.
type asideWriter struct {
	mu   sync.Mutex
	seal *seal
}

// hurry sends a copy of a head. A failure closes only the aside.
func (s *Server) hurry(call uint32, head []byte) {
	var conn net.Conn
	if s.Aside != nil {
		conn = s.Aside()
	}
	if conn == nil {
		return
	}
	w := &s.aside
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.seal == nil {
		var err error
		if w.seal, err = newSeal(s.Conn); err != nil {
			w.seal = nil
			return
		}
	}
	_ = conn.SetWriteDeadline(time.Now().Add(asideWait)) // If it fails, so does the write.
	_ = sendFrame(conn, kindHead, call, w.seal.Seal(nil, w.seal.nonce(call), head, nil))
}

// ReadAside takes the heads that come on an aside, until that ends or breaks the protocol. It then closes it.
func (c *Client) ReadAside(conn net.Conn) {
	defer conn.Close()
	c.pathLoses.Store(true)
	seal, err := newSeal(c.conn)
	for in := (frameReader{Reader: conn}); err == nil; {
		err = c.takeCopy(&in, seal)
	}
}

func (c *Client) takeCopy(in *frameReader, seal *seal) error {
	p, err := in.prefix()
	if err != nil {
		return err
	}
	head, err := in.payload(p)
	if err == nil {
		head, err = seal.Open(head[:0], seal.nonce(p.call), head, nil)
	}
	open := c.call(p.call)
	if err != nil || open == nil {
		return err
	}
	return open.hearHead(head, true)
}
