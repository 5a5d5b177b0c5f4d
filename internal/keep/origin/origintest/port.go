package origintest

import (
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/wire"
)

// port keeps a node's address for the whole test, so that no other program takes it while the
// node is stopped. Meanwhile it hangs up on whoever connects.
type port struct {
	net.Listener
	mu      sync.Mutex
	current *opening
	conns   []net.Conn
}

// opening is the port as one run of a node sees it.
type opening struct {
	net.Listener
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
}

func newPort(t testing.TB) *port {
	listener, err := wire.Listen(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	p := &port{Listener: listener}
	p.open().Close()
	t.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			p.mu.Lock()
			current := p.current
			p.conns = append(p.conns, conn)
			p.mu.Unlock()
			select {
			case current.conns <- conn:
			case <-current.closed:
				conn.Close()
			}
		}
	}()
	return p
}

func (p *port) open() net.Listener {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.current = &opening{Listener: p.Listener, conns: make(chan net.Conn), closed: make(chan struct{})}
	return p.current
}

func (p *port) dropConnections() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, conn := range p.conns {
		conn.Close()
	}
	p.conns = nil
}

func (o *opening) Accept() (net.Conn, error) {
	select {
	case conn := <-o.conns:
		return conn, nil
	case <-o.closed:
		return nil, net.ErrClosed
	}
}

func (o *opening) Close() error {
	o.once.Do(func() { close(o.closed) })
	return nil
}
