//go:build !linux

package blob

import "os"

// freeRange does nothing here: the space comes back when the pack's last object is deleted.
func freeRange(*os.File, int64, int64) {}
