package wire

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// A turn alone takes over half of the clients' 2 s, as on a disk that is nearly worn out.
func TestLongTurnsEndBeforeTheirCallersHaveLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, turn, patience, turns = 8, 1300 * time.Millisecond, 2 * time.Second, 1000
		gate := NewGate(size, 1500*time.Millisecond, func() {})
		var served atomic.Int32
		var crowd sync.WaitGroup
		for range 3 * turns {
			time.Sleep(turn / size / 3)
			crowd.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), patience)
				defer cancel()
				leave, err := gate.EnterToFinish(ctx)
				if err != nil {
					return
				}
				defer leave()
				if time.Sleep(turn); ctx.Err() == nil {
					served.Add(1)
				}
			})
		}
		crowd.Wait()
		require.Greater(t, served.Load(), int32(turns/2))
	})
}
