package netns

import (
	"context"
	"os"
	"strconv"
	"syscall"
)

// roomy is the size of a disk that isn't full, as a share of the machine's memory.
const roomy = "50%"

// Disk is a folder with a file system of its own, kept in memory.
type Disk string

// AddDisk mounts an empty disk at dir.
func (*Network) AddDisk(ctx context.Context, dir string) (Disk, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return "", err
	}
	return Disk(dir), run(ctx, "", "mount", "-t", "tmpfs", "-o", "size="+roomy, "tmpfs", dir)
}

// SetFull shrinks the disk to about what it holds, so that writes soon fail, or gives it room again.
func (d Disk) SetFull(ctx context.Context, full bool) error {
	size := roomy
	if full {
		var stat syscall.Statfs_t
		if err := syscall.Statfs(string(d), &stat); err != nil {
			return err
		}
		// The kernel refuses a size below what is in use, and writes go on meanwhile.
		const margin = 4
		size = strconv.FormatUint((stat.Blocks-stat.Bfree+margin)*uint64(stat.Bsize), 10)
	}
	return run(ctx, "", "mount", "--options-mode", "ignore", "-o", "remount,size="+size, string(d))
}

// Remove unmounts the disk, and so loses all that it held.
func (d Disk) Remove(ctx context.Context) error { return run(ctx, "", "umount", "--lazy", string(d)) }
