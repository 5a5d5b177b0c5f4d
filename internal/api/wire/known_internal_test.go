package wire

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"velmora.example/roadside.git/internal/base/known"
)

// A turn alone takes over half of the clients' 2 s, as on a disk that is nearly worn out.
func TestKnownIssueLongTurnsEndAfterTheirCallersHaveLeft(t *testing.T) {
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
				if gate.Enter(ctx) != nil {
					return
				}
				defer gate.Leave()
				if time.Sleep(turn); ctx.Err() == nil {
					served.Add(1)
				}
			})
		}
		crowd.Wait()
		known.Bug(t, served.Load() > turns/2, "%d of %d turns served their callers", served.Load(), turns)
	})
}
