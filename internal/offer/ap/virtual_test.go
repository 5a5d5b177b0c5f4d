package ap

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/api/wire/memnet"
)

// network is where a test's origin, sites and visitors meet. With no dial, that is real sockets.
type network struct {
	listen func(testing.TB) net.Listener
	dial   wire.DialFunc
}

// inVirtualTime gives a test an origin on a network in memory.
func inVirtualTime(t *testing.T, test func(t *testing.T, o *testOrigin)) {
	memnet.InVirtualTime(t, func(t *testing.T) {
		listen := func(t testing.TB) net.Listener {
			listener, err := wire.Listen(t.Context(), "127.0.0.1:0")
			require.NoError(t, err)
			return listener
		}
		test(t, newOriginOn(t, network{listen: listen, dial: wire.Substituted().Dial}))
	})
}
