package wire

import (
	"crypto/tls"
	"net"
	"sync/atomic"
)

// GateHandshakes has each handshake that config serves on the returned listener pass the gate that
// choose picks for it. A turn lasts from the client's whole hello to the server's answer, so a slow
// client holds none.
func GateHandshakes(listener net.Listener, config *tls.Config, choose func(*tls.ClientHelloInfo) *Gate) net.Listener {
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		gate := choose(hello)
		err := gate.Enter(hello.Context())
		if err == nil {
			hello.Conn.(*gatedConn).turn.Store(gate) //nolint:forcetypeassert // The listener makes no other.
		}
		return nil, err
	}
	return gatedListener{listener}
}

type gatedListener struct{ net.Listener }

func (l gatedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &gatedConn{Conn: conn}, nil
}

type gatedConn struct {
	net.Conn
	turn atomic.Pointer[Gate]
}

func (c *gatedConn) leave() {
	if gate := c.turn.Swap(nil); gate != nil {
		gate.Leave()
	}
}

func (c *gatedConn) Write(p []byte) (int, error) {
	c.leave()
	return c.Conn.Write(p)
}

func (c *gatedConn) Close() error {
	c.leave()
	return c.Conn.Close()
}
