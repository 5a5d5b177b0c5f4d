package publish

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTitlesEndOneAfterAnotherAndLeaveNoGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link, began := newUplink(4), time.Now()
		var ended [3]time.Duration
		var titles sync.WaitGroup
		for i := range ended {
			titles.Go(func() {
				_ = link.each(t.Context(), make([][]place, 6), func(context.Context, []place) error {
					time.Sleep(time.Second)
					return nil
				})
				ended[i] = time.Since(began)
			})
		}
		titles.Wait()
		require.ElementsMatch(t, []time.Duration{2 * time.Second, 3 * time.Second, 5 * time.Second}, ended)
	})
}

func TestBatchesUnderWayFollowWhatTheLinksCarry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := newUplink(3 * uploadsAtOnce)
		mostAtOnce := func(batchTakes time.Duration) (most int) {
			var mu sync.Mutex
			underWay := 0
			count := func(change int) {
				mu.Lock()
				defer mu.Unlock()
				underWay += change
				most = max(most, underWay)
			}
			require.NoError(t, link.each(t.Context(), make([][]place, 60), func(context.Context, []place) error {
				count(1)
				defer count(-1)
				time.Sleep(batchTakes)
				return nil
			}))
			return most
		}
		require.Equal(t, uploadsAtOnce, mostAtOnce(time.Minute), "on thin links")
		require.Equal(t, 3*uploadsAtOnce, mostAtOnce(time.Second), "on ample ones")
		mostAtOnce(time.Minute)
		require.Equal(t, uploadsAtOnce, mostAtOnce(time.Minute), "once they are thin again")
	})
}
