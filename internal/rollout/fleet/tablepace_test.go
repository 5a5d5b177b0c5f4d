package fleet

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/pause"
)

// queuedLink carries tables and etcd's messages in one queue.
type queuedLink struct {
	mu     sync.Mutex
	rate   float64
	freeAt time.Time
}

// send gives how long the bytes wait for those before them.
func (l *queuedLink) send(bytes float64) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	wait := max(time.Until(l.freeAt), 0)
	l.freeAt = time.Now().Add(wait + time.Duration(bytes/l.rate*float64(time.Second)))
	return wait
}

func (l *queuedLink) askMajority(ctx context.Context) error {
	pause.For(ctx, l.send(0))
	return ctx.Err()
}

func TestTablesNearlyFillALinkAndNeverQueueBeforeThePulse(t *testing.T) {
	const tableBytes, seconds = 650_000, 20
	for _, rate := range []float64{60e6, 100e6} {
		synctest.Test(t, func(t *testing.T) {
			pace, link := newTablePace(), &queuedLink{rate: rate}
			go pace.follow(t.Context(), link.askMajority)
			sent := 0.0
			sending, stop := context.WithTimeout(t.Context(), seconds*time.Second)
			defer stop()
			for pace.await(sending, tableBytes) == nil {
				sent += tableBytes
				require.Less(t, link.send(tableBytes), pulseEvery)
			}
			require.Greater(t, sent, 0.8*rate*seconds)

			time.Sleep(5 * time.Second)
			require.InDelta(t, leastTableRate, float64(pace.limiter.Limit()), 1, "the next plan may meet a busier link")
		})
	}
}
