package apapi

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimeInWhichTheClientStoodStillIsNoSilence(t *testing.T) {
	for _, stood := range []time.Duration{0, 2 * probeAfter, Patience, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			gaveUp := make(chan time.Time)
			w := &watch{probe: func() {}, giveUp: func() { gaveUp <- time.Now() }}
			began := time.Now()
			w.begin()
			// A process that stands still runs its timers late.
			w.timer.Reset(probeAfter + stood)
			require.Equal(t, stood+Patience, (<-gaveUp).Sub(began))
		})
	}
}

// A vehicle leaves while one lane is mending a loss. What came on the others since can never be read.
func TestSilenceCountsFromTheLastPacketOnAnyLane(t *testing.T) {
	for _, lastPacket := range []time.Duration{0, time.Millisecond, 300 * time.Millisecond, 510 * time.Millisecond, 2 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			c, quiet, began := new(Client), make(chan time.Duration), time.Now()
			c.watch.probe, c.watch.giveUp = func() {}, func() { quiet <- c.Quiet() }
			c.watch.unheard = func() time.Duration { return max(time.Since(began)-lastPacket, 0) }
			c.watch.begin()
			require.Equal(t, Patience, <-quiet)
			require.Equal(t, lastPacket+Patience, time.Since(began))
		})
	}
}
