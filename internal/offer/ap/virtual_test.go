package ap

import (
	"context"
	"fmt"
	"net"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/test/bufconn"

	"velmora.example/roadside.git/internal/api/wire"
)

// network is where a test's origin, sites and visitors meet. With no dial, that is real sockets.
type network struct {
	listen func(testing.TB) net.Listener
	dial   wire.DialFunc
}

// inVirtualTime runs a test whose connections are in memory, and whose clock moves only while all of it waits. A
// busy machine then uses up none of the product's limits, such as a tablet's patience.
func inVirtualTime(t *testing.T, test func(t *testing.T, o *testOrigin)) {
	// Go 1.26's race detector crashes if two threads run a bubble's timers at once (golang/go#78156).
	before := runtime.GOMAXPROCS(1)
	defer runtime.GOMAXPROCS(before)
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Hour) }) // The clock stops with the test, and closed connections may still have timers.
		var pipes pipes
		test(t, newOriginOn(t, network{listen: pipes.listen, dial: pipes.dial}))
	})
}

// pipes is a network in memory.
type pipes struct {
	mu        sync.Mutex
	listeners map[string]*bufconn.Listener
}

type pipeListener struct {
	*bufconn.Listener
	address  net.Addr
	accepted int
}

func (l *pipeListener) Addr() net.Addr { return l.address }

// Accept gives each caller an address of its own, by which a site tells its contacts apart.
func (l *pipeListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	l.accepted++
	return pipeEnd{conn, loopback(l.accepted)}, nil
}

type pipeEnd struct {
	net.Conn
	caller net.Addr
}

func (e pipeEnd) RemoteAddr() net.Addr { return e.caller }

func loopback(port int) net.Addr { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port} }

func (p *pipes) listen(testing.TB) net.Listener {
	const socketBytes = 1 << 20
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.listeners == nil {
		p.listeners = map[string]*bufconn.Listener{}
	}
	listener := &pipeListener{Listener: bufconn.Listen(socketBytes), address: loopback(len(p.listeners) + 1)}
	p.listeners[listener.address.String()] = listener.Listener
	return listener
}

func (p *pipes) dial(ctx context.Context, _, address string) (net.Conn, error) {
	p.mu.Lock()
	listener := p.listeners[address]
	p.mu.Unlock()
	if listener == nil {
		return nil, fmt.Errorf("dial %s: %w", address, syscall.ECONNREFUSED)
	}
	return listener.DialContext(ctx)
}
