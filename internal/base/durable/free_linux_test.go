package durable

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// These are the sizes that virtiofs gives.
func TestFreeBlocksAreCountedInFragments(t *testing.T) {
	require.EqualValues(t, 4096, blockBytes(&syscall.Statfs_t{Bsize: 1 << 20, Frsize: 4096}))
}
