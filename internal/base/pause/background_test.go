package pause_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/pause"
)

func TestBackgroundWorkTakesAQuarterOfTheTimeOnlyWhileThatIsNeeded(t *testing.T) {
	for needed, takes := range map[bool]float64{false: 1, true: 4} {
		synctest.Test(t, func(t *testing.T) {
			work, began := pause.Background{Needed: func() bool { return needed }}, time.Now()
			for range 1000 {
				work.Yield()
				time.Sleep(time.Millisecond)
			}
			require.InDelta(t, takes, time.Since(began).Seconds(), 0.01)
		})
	}
}
