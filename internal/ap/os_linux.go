package ap

import (
	"time"

	"golang.org/x/sys/unix"
)

// stateOf gives zeros for a socket that has been closed.
func stateOf(fd int) socketState {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return socketState{}
	}
	sent := int(info.Bytes_sent - info.Bytes_retrans - info.Bytes_acked)
	// A receiver may put off its word on one packet.
	unacknowledged := max(sent-int(info.Snd_mss), 0) + int(info.Notsent_bytes)
	return socketState{
		unacknowledged: unacknowledged, leastTrip: float64(info.Min_rtt) / 1e6, trip: float64(info.Rtt) / 1e6,
		unheard: time.Duration(min(info.Last_ack_recv, info.Last_data_recv)) * time.Millisecond,
	}
}
