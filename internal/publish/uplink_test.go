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
