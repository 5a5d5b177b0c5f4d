package replica

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyBatchesThatAreUnderWayAreAwaitedAndNotForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var arrivals Arrivals
		waited := func() time.Duration {
			began := time.Now()
			arrivals.Await(t.Context())
			return time.Since(began)
		}
		require.Zero(t, waited())
		_, end := arrivals.begin()
		time.AfterFunc(time.Second, end)
		time.AfterFunc(time.Second/2, func() { arrivals.begin() })
		require.Equal(t, time.Second, waited())
		require.Equal(t, arrivalWait, waited())
	})
}

func TestABatchIsAwaitedWhileItMoves(t *testing.T) {
	for lasts, want := range map[time.Duration]time.Duration{20 * time.Second: 20 * time.Second, time.Hour: transferWait} {
		synctest.Test(t, func(t *testing.T) {
			var arrivals Arrivals
			batch, end := arrivals.begin()
			began := time.Now()
			var sender sync.WaitGroup
			defer sender.Wait()
			sender.Go(func() {
				defer end()
				for time.Since(began) < lasts {
					time.Sleep(2 * time.Second)
					_, _ = batch.Write([]byte{0})
				}
			})
			arrivals.Await(t.Context())
			require.Equal(t, want, time.Since(began))
		})
	}
}
