package blob

import (
	"context"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// A read can't be called off, so a loop that goes on after its context has ended would begin one for every object.
func TestNoReadBeginsForACallerThatHasGone(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		var begun atomic.Bool
		_, err := readCopy(ctx, &Disk{reads: newReads()}, location{}, func(*atomic.Bool) (io.ReadSeekCloser, error) {
			begun.Store(true)
			return InMemory(nil), nil
		}, nil)
		synctest.Wait()
		require.False(t, begun.Load())
		require.ErrorIs(t, err, context.Canceled)
	})
}
