package origin_test

import (
	"net/http"
	"strings"
	"sync"
	"testing"
)

// The keys of an interrupted step are retired, which does not delete them.
func TestAStopWhileLooseChunksAreDeletedLeavesNoneBehind(t *testing.T) {
	t.Parallel()
	c, bucket, doors := packing(t, 1)
	reached := make(chan struct{})
	reach := sync.OnceFunc(func() { close(reached) })
	doors[0].Hook(func(r *http.Request) int {
		if r.Method != http.MethodDelete || !strings.HasPrefix(keyIn(r), looseKeys) {
			return 0
		}
		reach()
		return hang(r)
	})
	c.StartAll()
	film := publishLong(c, "film", 1)
	<-reached
	c.Stop(0)
	c.Configs[0].S3 = bucket.Door(t).Config
	c.StartAll()
	awaitKeys(c, bucket, 1, 1)
	requirePlays(t, c, "film", film)
}
