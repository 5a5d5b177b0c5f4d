package ap

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/duty"
)

func TestACancelledRelayWaitsForASecondRequestAndComesOnlyOnce(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		const size = 1_000_000
		s := o.site(0, func(c *Config) { c.Links.BackhaulRate = size })
		f := o.publish("a", 1, 2, size)
		s.knows(f)
		v := s.visit(1, nil)
		first, err := v.ask(request(f.chunk(0), true))
		require.NoError(t, err)
		time.Sleep(500 * time.Millisecond)
		require.NoError(t, first.Close())
		for _, index := range []int32{1, 0} {
			b, _, err := v.get(request(f.chunk(index), true))
			require.NoError(t, err)
			require.Equal(t, f.chunks[index], b)
		}
		require.Equal(t, int64(2*size), s.received(duty.Origin))
	})
}
