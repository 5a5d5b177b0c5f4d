package ap

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// roundTrips gives a socket's shortest round trip and its present one, in seconds, or zeros.
func roundTrips(fd int) (least, now float64) {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0, 0
	}
	return float64(info.Min_rtt) / 1e6, float64(info.Rtt) / 1e6
}

// ShedProgram takes the program's own pages out of the process's memory. Those that it uses come
// back from the page cache as they are touched. Most never are again: they belong to the other
// commands in the binary, and were read only to set up their packages.
func ShedProgram() error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	smaps, err := os.ReadFile("/proc/self/smaps")
	if err != nil {
		return err
	}
	var from, to uintptr
	ours := false
	for line := range strings.Lines(string(smaps)) {
		var first, last uintptr
		var access string
		if n, _ := fmt.Sscanf(line, "%x-%x %s", &first, &last, &access); n == 3 {
			from, to = first, last
			ours = strings.HasSuffix(line, " "+program+"\n") && !strings.Contains(access, "w")
		}
		// A mapping with pages of its own was changed after loading, and can't be read again.
		if ours && slices.Equal(strings.Fields(line), []string{"Anonymous:", "0", "kB"}) {
			if _, _, errno := unix.Syscall(unix.SYS_MADVISE, from, to-from, unix.MADV_DONTNEED); errno != 0 {
				return errno
			}
		}
	}
	return nil
}
