//go:build linux || darwin

package durable

import (
	"fmt"
	"syscall"
)

// FreeBytes gives the room on a folder's file system that any user may fill.
func FreeBytes(dir string) (uint64, error) {
	var stat syscall.Statfs_t
	err := syscall.Statfs(dir, &stat)
	if err != nil {
		return 0, fmt.Errorf("%s: %w", dir, err)
	}
	return stat.Bavail * blockBytes(&stat), nil
}
