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
