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
