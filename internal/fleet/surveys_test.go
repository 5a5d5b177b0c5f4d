package fleet

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCallersShareAReadOfTheCatalogueThatBeganAfterThem(t *testing.T) {
	const callers = 200
	var r refresher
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
