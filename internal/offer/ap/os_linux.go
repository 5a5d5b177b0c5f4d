package ap

import (
	"time"

	"golang.org/x/sys/unix"

	"velmora.example/roadside.git/internal/base/thrift"
)

// stateOf gives zeros for a socket that has been closed.
func stateOf(fd int) socketState {
	info := thrift.TCPInfo(fd)
	return stateFrom(&info, thrift.Unacknowledged(fd))
}

// stateFrom takes the bytes in the send queue, sent or not. tcp_info counts those only from Linux 4.19
// on, and an older kernel leaves the fields that it lacks at zero.
func stateFrom(info *unix.TCPInfo, queued int) socketState {
	unsent := min(int(info.Notsent_bytes), queued)
	// A receiver may put off its word on one packet.
	unacknowledged := max(queued-unsent-int(info.Snd_mss), 0) + unsent
	return socketState{
		unacknowledged: unacknowledged, leastTrip: float64(info.Min_rtt) / 1e6, trip: float64(info.Rtt) / 1e6,
		unheard:   time.Duration(min(info.Last_ack_recv, info.Last_data_recv)) * time.Millisecond,
		sinceData: time.Duration(info.Last_data_recv) * time.Millisecond,
		busy:      time.Duration(info.Busy_time) * time.Microsecond,
	}
}

// queuedAt gives the connections that wait for a listening socket to accept them.
func queuedAt(fd int) int { return int(thrift.TCPInfo(fd).Unacked) }
