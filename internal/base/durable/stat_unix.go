//go:build unix

package durable

import (
	"io/fs"
	"os"
	"syscall"
)

func copyOwner(to *os.File, from fs.FileInfo) error {
	owner := from.Sys().(*syscall.Stat_t) //nolint:forcetypeassert // os.Stat gives no other here.
	if int(owner.Uid) == os.Geteuid() {
		_ = to.Chown(-1, int(owner.Gid)) // The owner need not be in the file's group.
		return nil
	}
	return to.Chown(int(owner.Uid), int(owner.Gid))
}

func deviceOf(path string) (uint64, error) {
	info, err := os.Stat(path)
	if err != nil {
		return 0, err
	}
	return uint64(info.Sys().(*syscall.Stat_t).Dev), nil //nolint:forcetypeassert,unconvert // As above. Its width varies.
}

// isOwn reports whether this user made a file, which matters among the temporary ones.
func isOwn(path string) bool {
	info, err := os.Lstat(path)
	return err == nil && int(info.Sys().(*syscall.Stat_t).Uid) == os.Geteuid() //nolint:forcetypeassert // As above.
}
