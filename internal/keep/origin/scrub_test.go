package origin_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAScrubFindsAnObjectThatHasLeftTheBucket(t *testing.T) {
	t.Parallel()
	c, bucket, _ := onBucket(t, 1)
	c.Configs[0].ScrubPause = 100 * time.Millisecond
	c.StartAll()
	objects := publish(c, "film", 1)
	c.AwaitHealed()
	for _, key := range bucket.Keys("") {
		if strings.Contains(key, objects[0].Hash.String()) {
			bucket.Set(key, nil)
		}
	}
	c.Await(func() error {
		states, err := c.Operator.Nodes(t.Context())
		require.NoError(t, err)
		if states[0].Healed || states[0].Missing != 1 {
			return fmt.Errorf("not noticed: %+v", states[0])
		}
		return nil
	})
}
