package ap

import (
	"cmp"
	"context"
	"crypto/tls"
	"net/http/httptrace"
	"sync/atomic"
	"syscall"

	"velmora.example/roadside.git/internal/api/wire"
)

const (
	// windowSlack is the seconds of the link, beyond a round trip, that one connection may queue.
	windowSlack = 0.025
	// fewestPackets in a window keep TCP flowing. So does usualWindow, with any size of packet.
	fewestPackets = 8
	usualWindow   = 64 << 10
	largestWindow = 16 << 20
)

// A window is the receive window of a download's connection. Kept to little more than the link holds
// in flight, it makes slow reading slow the sender. Otherwise the sender fills a queue that we don't
// own, and that viewers' bytes would have to wait in.
type window struct {
	// owed is what the sender was allowed before the window shrank. The kernel has no room for it any
	// more, and would drop it, so it must be read without waiting for a grant. The transport sets it from
	// its own goroutine, which can outlive a request that was given up.
	owed atomic.Int64
}

// fit has the connection of a request that is made under the result sized for a link.
func (w *window) fit(ctx context.Context, rate, rtt float64) context.Context {
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		if secure, ok := info.Conn.(*tls.Conn); ok {
			wire.OnSocket(secure.NetConn(), func(fd int) { w.resize(fd, rate, rtt) })
		}
	}})
}

// resize ignores errors, which mean that the connection is closed, as the request then finds.
func (w *window) resize(fd int, rate, rtt float64) {
	packet, _ := syscall.GetsockoptInt(fd, syscall.IPPROTO_TCP, syscall.TCP_MAXSEG)
	doubled, _ := syscall.GetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_RCVBUF)
	inFlight := rate * (cmp.Or(stateOf(fd).leastTrip, rtt) + windowSlack)
	size := max(int(min(inFlight, largestWindow)), min(fewestPackets*packet, usualWindow))
	w.owed.Store(0)
	if 3*size < 2*doubled && doubled < 3*size {
		return // It is near enough, and shrinking has a price.
	}
	if size < usualWindow && 2*size < doubled {
		w.owed.Store(int64(min(doubled*2/3, 4*usualWindow)))
	}
	_ = syscall.SetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_RCVBUF, size)
}
