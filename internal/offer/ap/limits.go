package ap

import (
	"time"

	"velmora.example/roadside.git/internal/api/wire"
)

const (
	// The worst jams have 570 tablets in range, and the scheduler admits 256 of their requests. One takes about
	// 128 kB, with the piece of the chunk that it has read. A connection takes about 20 kB.
	mostConnections, mostRequests = 768, 320
	requestMemory                 = mostRequests * 128 << 10
	// requestWindow is the least that HTTP/2 allows, and many times a tablet's largest request.
	requestWindow = 64 << 10

	// mostForwards bounds the look-ups that are being passed on, and again the questions with no pass, the stagings and the guides. Each
	// takes a connection over the backhaul, for about one round trip.
	mostForwards = 32
	// turnWait is how long a forwarded call waits for its turn. Its client has given up by then.
	turnWait = 2 * time.Second
)

// limits keep a crowd of clients within a small machine's memory, and leave it time for verdicts.
func (d *Daemon) limits() wire.Limits {
	return wire.Limits{
		Connections: mostConnections, Requests: mostRequests, Memory: requestMemory, Window: requestWindow, Stall: wire.DefaultStall,
		Handshakes: d.handshakes,
		Alive:      func() { d.index() },
		Shed:       func(work string) { d.metrics.shed.WithLabelValues(work).Inc() },
	}
}

// callLimits are for the connections on which the access point has called neighbours back.
func (d *Daemon) callLimits() wire.Limits {
	const most = 64
	limits := d.limits()
	limits.Connections, limits.Requests, limits.Memory = 2*most, most, most*requestMemory/mostRequests
	return limits
}
