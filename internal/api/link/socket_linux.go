package link

import (
	"time"

	"golang.org/x/sys/unix"

	"velmora.example/roadside.git/internal/base/thrift"
)

func socketOf(fd int) socket {
	info := thrift.TCPInfo(fd)
	return socketFrom(&info, thrift.Unacknowledged(fd))
}

// socketFrom takes the bytes in the send queue, sent or not. tcp_info counts those only from Linux 4.19 on, and an older
// kernel leaves the fields that it lacks at zero.
func socketFrom(info *unix.TCPInfo, queued int) socket {
	if info.State == unix.BPF_TCP_CLOSE { // Its bytes will never arrive, and a write will say so.
		queued = 0
	}
	packet, unsent := int(info.Snd_mss), min(int(info.Notsent_bytes), queued)
	// Packets behind a lost one have arrived too.
	sent := max(queued-unsent-int(info.Sacked)*packet, 0)
	allowed := int(info.Snd_cwnd) * packet
	if paced := float64(info.Pacing_rate) * float64(info.Rtt) / 1e6; paced > 0 && paced < float64(allowed) { // BBR goes by its pace.
		allowed = int(paced)
	}
	flying := info.Unacked - info.Sacked - info.Lost + info.Retrans
	return socket{
		State: State{
			InFlight:  max(sent-packet, 0) + unsent,
			LeastTrip: float64(info.Min_rtt) / 1e6, Trip: float64(info.Rtt) / 1e6,
			Unheard: time.Duration(min(info.Last_ack_recv, info.Last_data_recv)) * time.Millisecond,
			Busy:    time.Duration(info.Busy_time) * time.Microsecond,
		},
		hasEnded: info.State == unix.BPF_TCP_CLOSE_WAIT || info.State == unix.BPF_TCP_CLOSE,
		inFlight: sent + unsent, unsent: unsent, allowed: allowed, packet: packet,
		cramped: unsent > 0 && flying+info.Snd_cwnd/4 >= info.Snd_cwnd && (info.Snd_cwnd >= info.Snd_ssthresh || info.Ca_state != 0),
		resent:  info.Total_retrans, quiet: time.Duration(info.Last_data_recv) * time.Millisecond,
	}
}

// carried counts the bytes that have arrived on a socket, both ways.
func carried(fd int) uint64 {
	info := thrift.TCPInfo(fd)
	return info.Bytes_acked + info.Bytes_received
}

// lossyTrip gives the shortest round trip in microseconds, or 0 while no packet has come out of order. Linux says so from 5.4 on.
func lossyTrip(fd int) uint64 {
	info := thrift.TCPInfo(fd)
	if info.Rcv_ooopack == 0 {
		return 0
	}
	return uint64(info.Min_rtt)
}

// useControl does nothing where the kernel lacks it, or keeps it from this user. Reno is always there.
func useControl(fd int, c control) {
	use := func(name string) bool {
		return unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, name) == nil
	}
	if c == byRate {
		use("bbr")
	} else if !use("cubic") {
		use("reno")
	}
}

// unreadBytes may wait on a lane for its turn.
const unreadBytes = 256 << 10

// putOff tells the kernel whether a socket's bytes are left unread on purpose. It then makes room for them, wakes nobody, and
// acknowledges them at once. Otherwise it would take the reader for slow, and hold its word back.
func putOff(fd int, isPutOff bool) {
	least := 1
	if isPutOff {
		least = unreadBytes
	}
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVLOWAT, least)
}

// laneBuffer is what a lane's send buffer starts with, as far as the machine allows. Most allow usualMostBuffer.
const laneBuffer, usualMostBuffer = 1 << 20, 416 << 10

// widen raises a send buffer at once. The kernel does so only when a write has waited, which would hold up the other lanes for a
// round trip. Before Linux 5.15 the buffer then stays as it is, so there this is done only if it mayStay.
func widen(fd int, mayStay bool) {
	free := func() bool { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_BUF_LOCK, 0) == nil }
	size, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF)
	if size < usualMostBuffer && (mayStay || free()) {
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, laneBuffer)
		free()
	}
}

func allowUnsent(fd, bytes int) {
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes)
}
