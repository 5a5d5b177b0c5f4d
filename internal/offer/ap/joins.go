package ap

import (
	"context"
	"net"
	"time"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/link"
	"velmora.example/roadside.git/internal/api/wire"
)

const (
	// joinWait is the longest that a handshake may have waited, and yet end before its tablet gives up.
	joinWait = apapi.Patience / 2
	// crowdedAt callers in the kernel's queue are a crowd. Fewer have only met a pause, and may be patient.
	crowdedAt = 8
	// A machine that can't keep its radio full, and has ampleTablets, takes another for each joinBytes that it supplies,
	// or each longestJoinGap. A contact's handshake, pings and refusals cost about half as much as those bytes.
	ampleTablets, joinBytes, longestJoinGap = 64, 2e6, 0.5
)

// socketState is what the kernel knows of a connection.
type socketState struct {
	// sinceData is the time since bytes last came, or else since the handshake. Probes of a shut window don't count.
	sinceData time.Duration
	// leastTrip is the shortest round trip, and trip the present one of what it receives, in seconds.
	leastTrip, trip float64
}

// joins is a listener that spends the processor only on handshakes that can succeed. It takes one caller at a time,
// in turn with all other work. The rest wait in the kernel, which costs nothing, and those that wait too long are
// dropped before any of their bytes is read.
type joins struct {
	net.Listener
	handshakes *wire.Gate
	shed       func()
	// gap gives the time to leave after each caller.
	gap func() time.Duration
}

func (j joins) Accept() (net.Conn, error) {
	time.Sleep(j.gap())
	j.handshakes.Pass(context.Background())
	for {
		conn, err := j.Listener.Accept()
		if err != nil || !j.tooLate(conn) {
			return conn, err
		}
		j.shed()
		_ = conn.Close() // Its caller hears of that.
	}
}

func (j joins) tooLate(conn net.Conn) bool {
	var waited time.Duration
	link.OnSocket(conn, func(fd int) { waited = stateOf(fd).sinceData }) // Its hanging up is a packet too.
	if waited < joinWait {
		return false
	}
	queued := 0
	link.OnSocket(j.Listener, func(fd int) { queued = queuedAt(fd) })
	return queued >= crowdedAt
}

func (cs *contacts) crowded() bool { return cs.count.Load() >= ampleTablets }

// joinGap keeps tablets that could only be refused from taking the processor from those that are being served.
func (sr *sender) joinGap() time.Duration {
	if !sr.contacts.crowded() {
		return 0
	}
	sr.mu.Lock()
	defer sr.mu.Unlock()
	return seconds(min(joinBytes/sr.scheduler.SupplyRate(sr.now()), longestJoinGap))
}
