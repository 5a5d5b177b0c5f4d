package ap

import (
	"cmp"
	"context"
	"crypto/tls"
	"net/http/httptrace"
	"sync/atomic"
	"syscall"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
)

const (
	// windowSlack is the seconds of the link, beyond a round trip, that one connection may queue.
	windowSlack = 0.025
	// The pulls on a long path have sharedWindow times one window's bytes in flight together, and each at least leastShare.
	// More would overflow its queue, and a connection that loses a packet there crawls for many seconds.
	sharedWindow, leastShare = 1.2, 16_000
	// fewestPackets in a window keep TCP flowing. So does usualWindow, with any size of packet.
	fewestPackets = 8
	usualWindow   = 64 << 10
	largestWindow = 16 << 20
	// largestFixed is the largest buffer that Linux usually lets a program ask for (net.core.rmem_max). Its own
	// tuning goes to 6 MB.
	largestFixed = 212992
	// readAhead is more than TLS and HTTP take from a socket before it is asked for.
	readAhead = 128 << 10
)

// A window is the receive window of a download's connection. Kept to little more than the link holds
// in flight, it makes slow reading slow the sender. Otherwise the sender fills a queue that we don't
// own, and that viewers' bytes would have to wait in.
//
// Errors of the socket are ignored. They mean that the connection is closed, as the request then finds.
type window struct {
	backhaul *backhaul
	// usualTrip holds where the kernel tells of no round trip.
	usualTrip float64

	// The transport sets these from its own goroutine, which can outlive a request that was given up.
	conn atomic.Pointer[tls.Conn]
	// least is the connection's shortest round trip, which is longer than the path's if its source is further away.
	least      atomic.Int64
	size       atomic.Int64
	outOfOrder atomic.Uint32
	// owed is what the sender was allowed before the window shrank. The kernel has no room for it any
	// more, and would drop it, so it must be read without waiting for a grant.
	owed atomic.Int64
	// batch is the bytes for which the kernel wakes the reader, or 0 for any.
	batch int64
}

// fit has the connection of a request that is made under the result sized for the link. ctx must end with the request.
func (w *window) fit(ctx context.Context) context.Context {
	w.batch = 0
	w.backhaul.path.count(w, +1)
	context.AfterFunc(ctx, func() { w.backhaul.path.count(w, -1) })
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		secure, _ := info.Conn.(*tls.Conn)
		w.conn.Store(secure)
		w.onSocket(func(fd int) {
			least := stateOf(fd).leastTrip
			w.least.Store(int64(seconds(least)))
			w.backhaul.path.connected(least, !info.Reused && !info.WasIdle)
			_, outOfOrder := receiving(fd)
			w.outOfOrder.Store(outOfOrder)
			w.resize(fd, w.needed())
		})
	}})
}

func (w *window) onSocket(use func(fd int)) {
	secure := w.conn.Load()
	if secure != nil {
		wire.OnSocket(secure.NetConn(), use)
	}
}

func (w *window) needed() int64 {
	b := w.backhaul
	o := b.outlook()
	rate := o.Rate
	if b.isLong() && !b.path.congested() { // Otherwise the window would hold the estimate down.
		rate = min(2*rate, o.gauge.Configured())
	}
	trip := max(b.path.trip(), time.Duration(w.least.Load()).Seconds())
	return int64(rate * (cmp.Or(trip, w.usualTrip) + windowSlack))
}

// follow takes in a piece that came at a pace. The buffer grows at once if it has to. It shrinks only for the next request.
func (w *window) follow(bytes int, pace float64, bulk bool) {
	w.owed.Add(-int64(bytes))
	w.onSocket(func(fd int) {
		trip, outOfOrder := receiving(fd)
		size, lost := w.size.Load(), outOfOrder != w.outOfOrder.Swap(outOfOrder)
		if trip > 0 {
			from := w.conn.Load().RemoteAddr()
			w.backhaul.path.see(sighting{bytes: float64(bytes), trip: trip, window: float64(size), pace: pace, from: from, lost: lost, bulk: bulk})
		}
		needed := w.needed()
		if needed > size+size/8 {
			w.resize(fd, needed)
		}
		if !bulk && w.backhaul.isLong() {
			limitWindow(fd, w.share(needed, pace > 0))
		}
	})
}

// share gives the bytes that a pull on a long path may have in flight. Others give way to a granted one if the link is contested.
func (w *window) share(needed int64, granted bool) int {
	sharers := max(w.backhaul.path.downloads(), 1)
	if granted && w.backhaul.contested.Load() {
		sharers = 1
	}
	return max(int(sharedWindow*float64(min(needed, largestWindow)))/sharers, leastShare)
}

// awaitSounding waits while the download is held for one, and gives the bytes that came meanwhile.
func (w *window) awaitSounding(ctx context.Context, bulk bool) (came int, held bool) {
	if w.backhaul.path.hold(bulk) == nil {
		return 0, false
	}
	w.onSocket(func(fd int) { came -= unread(fd) })
	w.backhaul.path.awaitSounding(ctx, bulk)
	w.onSocket(func(fd int) { came += unread(fd) })
	return came, true
}

func (w *window) resize(fd int, needed int64) {
	packet, _ := syscall.GetsockoptInt(fd, syscall.IPPROTO_TCP, syscall.TCP_MAXSEG)
	doubled, _ := syscall.GetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_RCVBUF)
	size := max(int(min(needed, largestWindow)), min(fewestPackets*packet, usualWindow))
	w.size.Store(int64(size))
	w.owed.Store(0)
	if size > largestFixed+largestFixed/4 { // Linux doubles what is asked for, and over half of that is window.
		if doubled < 2*largestFixed {
			fixReceiveBuffer(fd, largestFixed)
		} else {
			limitWindow(fd, doubled) // Its last request may have had only a share.
		}
		leaveBuffersToKernel(fd)
		return
	}
	size = min(size, largestFixed)
	if 2*size <= doubled && doubled < 3*size {
		size = min(doubled/2, largestFixed) // It is near enough, and shrinking has a price.
	}
	if size < usualWindow && 2*size < doubled {
		w.owed.Store(int64(min(doubled*2/3, 4*usualWindow)))
	}
	fixReceiveBuffer(fd, size)
}

// await has the kernel wake the reader for a batch of bytes, and not for each packet, while more than that is yet to come.
func (w *window) await(batch, toCome int64) {
	if toCome < batch+readAhead {
		batch = 0
	}
	if batch != w.batch {
		w.batch = batch
		w.onSocket(func(fd int) {
			_ = syscall.SetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, int(max(batch, 1)))
		})
	}
}
