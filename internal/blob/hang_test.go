package blob

import (
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/title"
)

func TestAHungReadIsDamageAndASlowOneIsNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var disk reads
		back := make(chan struct{})
		hung := func(*atomic.Bool) (io.ReadSeekCloser, error) {
			<-back
			return InMemory(nil), nil
		}
		for range mostHung {
			_, err := disk.open(t.Context(), hung)
			require.ErrorIs(t, err, title.ErrWrongBytes)
			require.False(t, Lost(err), "a restore must not go on without it")
			synctest.Wait()
		}
		_, err := disk.open(t.Context(), hung)
		require.Equal(t, errHung, err, "no further thread is given to the disk")

		close(back)
		synctest.Wait()
		_, err = disk.open(t.Context(), func(moved *atomic.Bool) (io.ReadSeekCloser, error) {
			for range 100 {
				time.Sleep(5 * time.Second)
				moved.Store(true)
			}
			return InMemory(nil), nil
		})
		require.NoError(t, err)
	})
}
