package wire

import (
	"syscall"
	"time"

	"velmora.example/roadside.git/internal/api/link"
	"velmora.example/roadside.git/internal/api/trust"
)

// Limits bound what clients can take of a server, whatever their credentials. Only origin nodes'
// requests are not counted.
type Limits struct {
	// Connections and Requests are the most that are open at once.
	Connections, Requests int
	// Memory is the most bytes that open requests hold. Each counts for at least an equal part.
	Memory int64
	// Lanes, if set, has a server with TLS send by package link.
	Lanes *link.Options
	// Window is how much of its requests' bodies an HTTP/2 connection may send before they are read.
	Window int
	// Stall is how long a client may take to send, or to read, the next stepBytes.
	Stall time.Duration

	// Claim, if set, has handshakes and requests wait for the processor by their callers' roles. It gives the one that
	// a TLS hello claims.
	Claim func(hello []byte) trust.Role
	// StartPath goes with Claim. It is that of the request with which a view begins.
	StartPath string
	// Handshakes, if set in place of Claim, is the gate that a TLS handshake passes. A turn lasts from the client's
	// whole hello to the server's answer, so a slow client holds none.
	Handshakes *Gate
	// Alive, if set, has a server with TLS speak multiplex.Protocol too. It is multiplex.Server.Alive.
	// With Handshakes, a connection of another protocol then counts as two, for its memory.
	Alive func()
	// Shed, if set, hears of each "connection" or "request" that is ended or refused for lack of
	// room, of each "handshake" or "request" that gets no turn, and of each request that has "stalled".
	Shed func(what string)
	// TurnedAway, if set, hears the host of each caller that loses a handshake, a connection or a request
	// for lack of room or time, unless one of its requests has shown that it is no access point.
	TurnedAway func(host string)
	// Full, if set, hears when a host that has no connection is refused one. Any other host would have been too.
	Full func()

	// turnstile goes with Claim. Serve starts one, unless a test has its own.
	turnstile *turnstile
}

const (
	// DefaultStall outlasts a tunnel, and a fill that yields to viewers. With stepBytes, it drops a
	// client that is slower than about 1 kB a second.
	DefaultStall = 30 * time.Second
	stepBytes    = 32 << 10

	// DefaultMemory has room for mostRequests of 64 kB, which is what one that sends a file takes.
	DefaultMemory = 4 << 30
	// mostRequests and mostConnections fit a third of four times the reference city on one node.
	mostRequests, mostConnections = 1 << 16, 1 << 17

	// streamsPerConnection leaves room beside a tablet's 12 chunks for its hellos, stagings and blobs.
	streamsPerConnection = 32
)

// ServerLimits are for a machine in a data centre. Connections get five eighths of the process's
// file descriptors. Requests get two eighths, at two each, for a file or for calls to peers. Half of the
// last eighth is for lanes, and the rest is the process's own.
func ServerLimits() Limits {
	var files syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // It fails only for an unknown resource.
	return limitsWithin(files.Cur)
}

func limitsWithin(descriptors uint64) Limits {
	eighth := descriptors / 8
	return Limits{
		Connections: int(min(5*eighth, mostConnections)),
		Requests:    int(min(eighth, mostRequests)),
		Lanes:       &link.Options{MostLanes: int(min(eighth/2, mostConnections)), Uploads: true},
		Memory:      DefaultMemory,
		Window:      1 << 20, // 160 Mbps over a round trip of 50 ms
		Stall:       DefaultStall,
	}
}

// PlayerLimits are for players and browsers on the same machine, or a busload behind a proxy there, which open about six
// connections each. Every connection has room for a request. A paused player stops reading in mid-chunk and expects
// the rest later, so it is cut off only after a night.
func PlayerLimits() Limits {
	return Limits{Connections: 1024, Requests: 1024, Memory: 256 << 20, Stall: 12 * time.Hour}
}

// PassengerLimits are for a busload of phones. One that leaves says nothing, so what it holds is freed sooner.
func PassengerLimits() Limits {
	limits := PlayerLimits()
	limits.Stall = time.Hour
	return limits
}
