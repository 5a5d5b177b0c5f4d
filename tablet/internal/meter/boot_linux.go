package meter

import (
	"time"

	"golang.org/x/sys/unix"
)

// SinceBoot counts the time asleep too, which Go's monotonic clock does not.
func SinceBoot() (time.Duration, error) {
	var now unix.Timespec
	err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &now)
	return time.Duration(now.Nano()), err
}
