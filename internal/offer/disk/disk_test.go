package disk

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// The test ends in a deadlock if the read waits.
func TestAReadDoesNotWaitForWritesThatHang(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, err := OpenDir(t.TempDir())
		require.NoError(t, err)
		f, err := dir.Open("chunks")
		require.NoError(t, err)
		defer f.Close()
		_, err = f.WriteAt([]byte("held"), 0)
		require.NoError(t, err)

		for range MaxCalls {
			dir.turns.writes <- struct{}{}
		}
		got := make([]byte, 4)
		_, err = f.ReadAt(got, 0)
		require.NoError(t, err)
		require.Equal(t, "held", string(got))
	})
}
