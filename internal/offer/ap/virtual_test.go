package ap

import (
	"net"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
)

// network is where a test's origin, sites and visitors meet. With no dial, that is real sockets.
type network struct {
	listen func(testing.TB) net.Listener
	dial   wire.DialFunc
}

// inVirtualTime runs a test whose connections are in memory, and whose clock moves only while all of it waits. A
// busy machine then uses up none of the product's limits, such as a tablet's patience.
func inVirtualTime(t *testing.T, test func(t *testing.T, o *testOrigin)) {
	// Go 1.26's race detector crashes if two threads run a bubble's timers at once (golang/go#78156).
	before := runtime.GOMAXPROCS(1)
	defer runtime.GOMAXPROCS(before)
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Hour) }) // The clock stops with the test, and closed connections may still have timers.
		var pipes pipes
		test(t, newOriginOn(t, network{listen: pipes.listen, dial: pipes.dial}))
	})
}
