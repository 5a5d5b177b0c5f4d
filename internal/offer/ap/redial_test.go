package ap

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/model/duty"
)

func TestAPullThatCrawlsOnAnIdleLongPathGoesOnOverANewConnection(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, f := o.site(0, func(c *Config) { c.Links.BackhaulRate = configured }), o.publish("a", 1, 1, 2_000_000)
		s.knows(f)
		s.backhaul.path.connected(0.25, true)
		o.with(func() {
			o.fault = func(w http.ResponseWriter, r *http.Request, b []byte) {
				o.with(func() { o.fault = nil })
				for piece := range slices.Chunk(b, 10_000) {
					_, _ = w.Write(piece)
					pause.For(r.Context(), 50*time.Millisecond)
				}
			}
		})
		began := time.Now()
		got, _, err := s.visit(1, nil).get(request(f.chunk(0), true))
		require.NoError(t, err)
		require.Equal(t, f.chunks[0], got)
		require.EqualValues(t, len(got), s.received(duty.Origin), "nothing came twice")
		require.Less(t, time.Since(began), 5*time.Second)
	})
}
