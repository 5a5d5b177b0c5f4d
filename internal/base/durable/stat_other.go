//go:build !unix

package durable

import (
	"io/fs"
	"os"
)

func copyOwner(*os.File, fs.FileInfo) error { return nil }

// deviceOf takes all for one disk.
func deviceOf(path string) (uint64, error) {
	_, err := os.Stat(path)
	return 0, err
}

func isOwn(string) bool { return true }
