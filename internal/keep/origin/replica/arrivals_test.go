package replica

import (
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
		time.AfterFunc(time.Second, arrivals.begin())
		time.AfterFunc(time.Second/2, func() { arrivals.begin() })
		require.Equal(t, time.Second, waited())
		require.Equal(t, arrivalWait, waited())
	})
}
