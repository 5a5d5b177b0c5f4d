package fleet

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
)

func TestCallersShareAReadOfTheCatalogueThatBeganAfterThem(t *testing.T) {
	const callers = 200
	var r refresher[*catalogue]
	var published, reads atomic.Uint64
	var crowd sync.WaitGroup
	for range callers {
		crowd.Go(func() {
			own := published.Add(1)
			c, err := r.refresh(func() (*catalogue, error) {
				reads.Add(1)
				seen := published.Load()
				time.Sleep(20 * time.Millisecond)
				return &catalogue{digest: seen}, nil
			})
			assert.NoError(t, err)
			assert.GreaterOrEqual(t, c.digest, own)
		})
	}
	crowd.Wait()
	require.Less(t, reads.Load(), uint64(callers/2))
}

// A goroutine that waited for t.mu itself would keep the bubble's clock from moving.
func TestOperatorsReadsQueueApartFromSummariesAndEndWithTheirCallers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leader := &surveyor{tenure: &tenure{}, term: &term{}, surveying: semaphore.NewWeighted(1)}
		unlock, err := leader.lockForSurvey(t.Context())
		require.NoError(t, err)
		defer unlock()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		leader.ctx = ctx
		_, err = leader.listAPs(httptest.NewRequestWithContext(ctx, http.MethodGet, "/", nil))
		require.ErrorIs(t, err, context.DeadlineExceeded)
		_, err = leader.describe()
		require.ErrorIs(t, err, errNoLeader)
	})
}
