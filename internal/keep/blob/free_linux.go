package blob

import (
	"os"

	"golang.org/x/sys/unix"
)

// freeRange punches a hole in a file. Where the file system can't, the space comes back when the
// pack's last object is deleted.
func freeRange(file *os.File, offset, length int64) {
	_ = unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
}
