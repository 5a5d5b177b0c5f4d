package shelf

import (
	"velmora.example/roadside.git/internal/base/durable"
)

// LacksRoom reports a folder whose disk is known to have fewer bytes free. What is reserved for root is no room.
func LacksRoom(dir string, bytes int64) bool {
	free, err := durable.FreeBytes(dir)
	return err == nil && float64(free) < float64(bytes)
}
