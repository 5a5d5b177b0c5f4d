package apapi

import (
	"context"
	"errors"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"velmora.example/roadside.git/internal/api/link"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/thrift"
)

const (
	// Once gatherAfter bytes have come, the next are read when there are gatherBytes, or after gatherTime. That is
	// the most that a chunk's end is put off. A larger batch would leave the processor's cache.
	gatherAfter, gatherBytes = 32 << 10, 256 << 10
	gatherTime               = 15 * time.Millisecond
)

// A gatherer has the kernel wake its reader once for many packets of a fast stream. A wake-up costs more than
// decrypting and hashing all that it would bring.
type gatherer struct {
	net.Conn
	// inHurry, unless it is nil, reports that no new wait should begin.
	inHurry func() bool
	// came counts the bytes since it last gathered, and drained says that the last read left none.
	came    int
	drained bool
	// alarms counts the deadlines that gather has set and no read has met. One may be set after gather has returned.
	alarms atomic.Int64
}

// gathering gives each of a contact's connections a gatherer.
func gathering(dial wire.DialFunc, verdictsOwed *atomic.Int32) wire.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &gatherer{Conn: thrift.Conn(conn), inHurry: func() bool { return verdictsOwed.Load() > 0 }}, nil
	}
}

// SyscallConn implements syscall.Conn.
func (g *gatherer) SyscallConn() (syscall.RawConn, error) {
	socket, isSocket := g.Conn.(syscall.Conn)
	if !isSocket {
		return nil, errors.ErrUnsupported
	}
	return socket.SyscallConn()
}

func (g *gatherer) Read(p []byte) (n int, err error) {
	_, isSocket := g.Conn.(syscall.Conn)
	if isSocket && g.drained && g.came >= gatherAfter && (g.inHurry == nil || !g.inHurry()) {
		n, err = g.gather(p)
	} else {
		n, err = g.Conn.Read(p)
	}
	for errors.Is(err, os.ErrDeadlineExceeded) && g.alarms.Load() > 0 {
		g.alarms.Add(-1)
		_ = g.SetReadDeadline(time.Time{}) // If it fails, so does the read.
		n, err = g.Conn.Read(p)
	}
	g.came, g.drained = min(g.came+n, gatherAfter), n < len(p)
	return n, err
}

func (g *gatherer) gather(p []byte) (int, error) {
	g.came = 0
	g.wakeFor(gatherBytes)
	defer g.wakeFor(1)
	limit := time.AfterFunc(gatherTime, func() {
		g.alarms.Add(1)
		_ = g.SetReadDeadline(time.Unix(1, 0))
	})
	defer limit.Stop()
	return g.Conn.Read(p)
}

func (g *gatherer) wakeFor(bytes int) {
	link.OnSocket(g.Conn, func(fd int) { _ = syscall.SetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, bytes) })
}
