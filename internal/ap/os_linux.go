package ap

import "golang.org/x/sys/unix"

// leastRTT gives the shortest round trip that a socket has seen, in seconds, or 0.
func leastRTT(fd int) float64 {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	return float64(info.Min_rtt) / 1e6
}
