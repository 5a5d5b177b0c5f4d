package ap

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// A packetLink brings a packet at most once in a period, and queues none behind it.
type packetLink struct {
	bytes  int
	period time.Duration
	last   time.Time
}

func (l *packetLink) Read(p []byte) (int, error) {
	time.Sleep(time.Until(l.last.Add(l.period)))
	l.last = time.Now()
	return min(len(p), l.bytes), nil
}

func TestAnIntakeKeepsItsPaceWhenPacketsComeFarApart(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const rate, bytes = 10_000, 300_000
		link := &packetLink{bytes: 1500, period: 150 * time.Millisecond}
		in := takeIn(t, newBackhaul(rate).pulls, link, nil)
		in.budget.grant(grant{rate: rate})
		began := time.Now()
		_, err := io.CopyN(io.Discard, in, bytes)
		require.NoError(t, err)
		require.InEpsilon(t, rate, bytes/time.Since(began).Seconds(), 0.02)
	})
}
