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
)

func TestCallersShareAReadOfTheCatalogueThatBeganAfterThem(t *testing.T) {
	const callers = 200
	r := newRefresher[*catalogue]()
	var published, reads atomic.Uint64
	var crowd sync.WaitGroup
	for range callers {
		crowd.Go(func() {
			own := published.Add(1)
			c, err := r.refresh(t.Context(), func() (*catalogue, error) {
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
		leader := &surveyor{tenure: &tenure{}, term: &term{}, taking: newRefresher[*survey]()}
		require.True(t, leader.taking.turn.TryAcquire(1))
		leader.term.mu.Lock()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		leader.ctx = ctx
		_, err := leader.listAPs(httptest.NewRequestWithContext(ctx, http.MethodGet, "/", nil))
		require.ErrorIs(t, err, context.DeadlineExceeded)
		_, err = leader.describe(true)
		require.ErrorIs(t, err, errNoLeader)
	})
}

func TestARecentSurveyNeedsNoLockUntilTheNextDecision(t *testing.T) {
	for name, outdate := range map[string]func(*term){
		"a decision": func(leading *term) { leading.decisions.Add(1) },
		"its age":    func(*term) { time.Sleep(surveyLife) },
	} {
		synctest.Test(t, func(t *testing.T) {
			s := &surveyor{term: &term{}, taking: newRefresher[*survey]()}
			s.latest.Store(&survey{at: now()})
			require.True(t, s.taking.turn.TryAcquire(1))
			s.term.mu.Lock()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			_, err := s.survey(ctx)
			require.NoError(t, err)
			outdate(s.term)
			_, err = s.survey(ctx)
			require.ErrorIs(t, err, context.DeadlineExceeded, name)
		})
	}
}
