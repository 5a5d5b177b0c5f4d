package ap

import "golang.org/x/sys/unix"

// roundTrips gives a socket's shortest round trip and its present one, in seconds, or zeros.
func roundTrips(fd int) (least, now float64) {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0, 0
	}
	return float64(info.Min_rtt) / 1e6, float64(info.Rtt) / 1e6
}
