package wire

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// handshakeRecord is the first byte of a hello. Any other begins a lane, or nothing of ours.
	handshakeRecord = 22
	// helloPeek covers the server's name in our own clients' hellos.
	helloPeek = 512
	// acceptPause follows a failure such as a lack of descriptors.
	acceptPause = 20 * time.Millisecond
)

// A lobby is a listener that decides on a connection while it is still a bare descriptor. It peeks at the hello, by which
// the caller claims a rank, and passes the connection on at its turn. One that gets none has cost three system calls.
// It is closed only when its wait is over, since its caller would otherwise be back at once.
type lobby struct {
	net.Listener
	// port is a copy of the listener's descriptor, for which Go will wait.
	port        *os.File
	limits      Limits
	connections *room
	// waiting counts the descriptors that it holds.
	waiting atomic.Int64
	// lastHadTurn is for the goroutine that calls Accept.
	lastHadTurn bool
	// passed has no buffer. While the kernel holds Accept's thread back, the process looks idle, and all would get turns.
	passed   chan *guest
	closed   chan struct{}
	shutDown sync.Once
}

// A guest is a connection in a lobby.
type guest struct {
	lobby   *lobby
	fd      int
	from    syscall.Sockaddr
	hadTurn bool
}

// newLobby puts one before a TCP port, and gives any other listener as it is. hadTurn, unless it is nil, reports
// whether the connection that was last accepted has had its turn.
func (l Limits) newLobby(listener net.Listener, connections *room) (_ net.Listener, hadTurn func() bool) {
	tcp, isTCP := listener.(*net.TCPListener)
	if !isTCP {
		return listener, nil
	}
	port, err := tcp.File()
	if err != nil {
		return listener, nil // It is closed, and its Accept will say so.
	}
	b := &lobby{Listener: listener, port: port, limits: l, connections: connections, passed: make(chan *guest), closed: make(chan struct{})}
	raw, _ := port.SyscallConn() // It fails only for a nil file.
	// The kernel then keeps a connection until its first bytes have come, or for a second or two.
	_ = raw.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_DEFER_ACCEPT, 1) })
	go b.receive(raw)
	return b, func() bool { return b.lastHadTurn }
}

// receive empties the kernel's queue, which is in order of arrival and drops anybody when it is full, until the lobby is closed.
func (b *lobby) receive(port syscall.RawConn) {
	var (
		fd      int
		from    syscall.Sockaddr
		failure error
	)
	accept := func(port uintptr) (isDone bool) {
		fd, from, failure = syscall.Accept4(int(port), syscall.SOCK_CLOEXEC)
		return !errors.Is(failure, syscall.EAGAIN)
	}
	hello := make([]byte, helloPeek)
	for port.Read(accept) == nil {
		switch {
		case failure == nil:
			b.sort(&guest{lobby: b, fd: fd, from: from}, hello)
		case !errors.Is(failure, syscall.ECONNABORTED):
			time.Sleep(acceptPause)
		}
	}
}

func (b *lobby) sort(g *guest, hello []byte) {
	// Its guests borrow the descriptors of the connections' empty seats, and have a few of their own.
	if b.waiting.Add(1) > b.connections.spare()+b.connections.capacity/20 {
		b.limits.turnstile.refuseLastHandshake()
	}
	n, _, err := syscall.Recvfrom(g.fd, hello, syscall.MSG_PEEK|syscall.MSG_DONTWAIT)
	if err != nil || n == 0 || hello[0] != handshakeRecord || !isWhole(hello[:n]) {
		b.pass(g) // It waits for a turn if it ever ends a hello.
		return
	}
	b.limits.turnstile.join(handshakeRank(b.limits.Claim(hello[:n])), g)
}

// isWhole reports whether a peek has all of a TLS record, or all that it has room for.
func isWhole(peeked []byte) bool {
	const header = 5
	return len(peeked) >= header && len(peeked) >= min(header+int(peeked[3])<<8+int(peeked[4]), helloPeek)
}

func (g *guest) admit() {
	g.hadTurn = true
	g.lobby.pass(g)
}

func (g *guest) refuse() {
	g.hangUp()
	limits := &g.lobby.limits
	limits.shed("handshake")
	if limits.TurnedAway == nil {
		return
	}
	switch from := g.from.(type) {
	case *syscall.SockaddrInet4:
		limits.TurnedAway(hostOf(netip.AddrFrom4(from.Addr)))
	case *syscall.SockaddrInet6:
		limits.TurnedAway(hostOf(netip.AddrFrom16(from.Addr)))
	}
}

func (g *guest) hangUp() {
	_ = syscall.Close(g.fd) // Nothing was written.
	g.lobby.waiting.Add(-1)
}

func (b *lobby) pass(g *guest) {
	select {
	case b.passed <- g:
	case <-b.closed:
		g.hangUp()
	}
}

// Accept implements net.Listener.
func (b *lobby) Accept() (net.Conn, error) {
	for {
		var g *guest
		select {
		case g = <-b.passed:
		case <-b.closed:
			return nil, net.ErrClosed
		}
		file := os.NewFile(uintptr(g.fd), "")
		conn, err := net.FileConn(file)
		_ = file.Close() // The connection has a copy.
		b.waiting.Add(-1)
		if err == nil && conn.RemoteAddr() == nil { // Its caller has gone.
			_ = conn.Close()
		} else if err == nil {
			b.lastHadTurn = g.hadTurn
			return conn, nil
		}
	}
}

// Close leaves those that wait for a turn to the turnstile.
func (b *lobby) Close() error {
	b.shutDown.Do(func() { close(b.closed) })
	return errors.Join(b.port.Close(), b.Listener.Close())
}
