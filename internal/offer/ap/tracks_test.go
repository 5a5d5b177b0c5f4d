package ap

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/base/pause"
)

// relayUnlearnt times the relay of a chunk whose track the site has yet to learn from one of two origin nodes.
func relayUnlearnt(t *testing.T, o *testOrigin, delayOfTrack func() time.Duration) time.Duration {
	s := o.site(0, func(c *Config) { c.Origins = append(c.Origins, o.address) })
	f := o.publish("a", 1, 1, 1000)
	o.beforeObject.Store(new(func(r *http.Request) {
		if strings.HasPrefix(r.URL.Path, originapi.PathTracks) {
			pause.For(r.Context(), delayOfTrack())
		}
	}))
	v := s.visit(1, nil)
	began := time.Now()
	delivery, err := v.Chunk(t.Context(), apapi.Ask{Tablet: v.id, Request: request(f.chunk(0), true), Size: 1000})
	require.NoError(t, err)
	defer delivery.Close()
	got, err := io.ReadAll(delivery)
	require.NoError(t, err)
	require.Equal(t, f.chunks[0], got)
	return time.Since(began)
}

func TestLearningATrackPassesOverASilentOriginNode(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		var asked atomic.Bool
		took := relayUnlearnt(t, o, func() time.Duration {
			if asked.Swap(true) {
				return 0
			}
			return time.Minute
		})
		require.Less(t, took, time.Second)
	})
}

func TestATrackIsLearntThoughEveryOriginNodeIsSlow(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		relayUnlearnt(t, o, func() time.Duration { return 1500 * time.Millisecond })
	})
}
