package tablet

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"velmora.example/roadside.git/tablet/internal/shelf"
)

// It goes by the checkout's disk, since a temporary folder is often in memory, where nothing is reserved.
func TestBlocksThatAreReservedForRootAreNoRoom(t *testing.T) {
	var disk unix.Statfs_t
	require.NoError(t, unix.Statfs(".", &disk))
	usable, reserved := int64(disk.Bavail)*int64(disk.Frsize), int64(disk.Bfree-disk.Bavail)*int64(disk.Frsize) //nolint:unconvert // Some systems have 32 bits.
	require.True(t, shelf.LacksRoom(".", usable+max(reserved/2, 1<<30)))
	require.False(t, shelf.LacksRoom(".", usable/2))
	require.False(t, shelf.LacksRoom("no such folder", 1), "that is not known")
}
