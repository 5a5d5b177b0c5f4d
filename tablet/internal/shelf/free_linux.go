package shelf

import (
	"velmora.example/roadside.git/internal/base/durable"
)

// FreeBytes gives the room on a folder's disk, if that is known. What is reserved for root is no room.
func FreeBytes(dir string) (bytes int64, isKnown bool) {
	free, err := durable.FreeBytes(dir)
	return int64(min(free, 1<<62)), err == nil
}
