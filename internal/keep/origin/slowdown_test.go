package origin_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

func TestOneSweepDeletesAllThatABucketLetsIt(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		status int
		// locked keys are refused at every attempt, and others at one call in so many.
		locked bool
	}{
		"slow down": {status: http.StatusServiceUnavailable}, "too many requests": {status: http.StatusTooManyRequests},
		"locked keys": {status: http.StatusForbidden, locked: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, bucket, doors := onBucket(t, 1)
			c.StartAll()
			_, objects := origintest.Draft("film", 1, 2200, 16) // It takes two steps.
			const lockedKeys = "v1/titles/0"
			for _, object := range objects {
				bucket.Set("v1/titles/"+object.Hash.String(), object.Data)
			}
			stay := 0
			if test.locked {
				stay = len(bucket.Keys(lockedKeys))
			}
			var deletes, listings atomic.Int32
			leftAtSecondListing := make(chan int, 1)
			doors[0].Hook(func(r *http.Request) int {
				if r.URL.Query().Get("prefix") == "v1/titles/" && listings.Add(1) == 2 {
					leftAtSecondListing <- len(bucket.Keys("v1/titles/"))
				}
				if r.Method != http.MethodDelete {
					return 0
				}
				if test.locked && strings.Contains(r.URL.Path, lockedKeys) || !test.locked && deletes.Add(1)%10 == 0 {
					return test.status
				}
				return 0
			})
			require.NoError(t, c.Operator.Sweep(t.Context()))
			c.Await(func() error {
				left := len(bucket.Keys("v1/titles/"))
				select {
				case atListing := <-leftAtSecondListing:
					require.Equal(t, stay, atListing, "the sweep began again")
				default:
				}
				if left > stay {
					return fmt.Errorf("%d objects are left", left)
				}
				return nil
			})
		})
	}
}
