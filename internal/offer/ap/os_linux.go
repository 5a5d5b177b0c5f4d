package ap

import (
	"time"

	"velmora.example/roadside.git/internal/base/thrift"
)

// stateOf gives zeros for a socket that has been closed.
func stateOf(fd int) socketState {
	info := thrift.TCPInfo(fd)
	return socketState{leastTrip: float64(info.Min_rtt) / 1e6, trip: float64(info.Rcv_rtt) / 1e6, sinceData: time.Duration(info.Last_data_recv) * time.Millisecond}
}

// queuedAt gives the connections that wait for a listening socket to accept them.
func queuedAt(fd int) int { return int(thrift.TCPInfo(fd).Unacked) }
