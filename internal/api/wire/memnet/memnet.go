// Package memnet runs tests of the daemons in virtual time, on a network in memory. See journal/quick-tests.md.
//
// The clock moves only while every goroutine of the test waits. So waits cost nothing, and a busy machine uses up none
// of the product's limits. But computing and system calls take no time either, so a test that they are quick needs the
// real clock, as does one of TCP's own state. A wait for a sync.Mutex stops the clock.
package memnet

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
)

// InVirtualTime runs a test in which wire.Listen and wire.Dialer use a new Network. That holds for the whole process,
// so the test must not be parallel. Its clock begins in the year 2000.
func InVirtualTime(t *testing.T, test func(*testing.T)) {
	t.Setenv("ROADSIDE_VIRTUAL_TIME", "1") // Nothing reads it. The call fails a test that is parallel.
	// Go 1.26's race detector crashes if two threads run a bubble's timers at once (golang/go#78156).
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	defer wire.Substitute(new(Network))()
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Hour) }) // The clock stops with the test, and closed connections may still have timers.
		test(t)
	})
}
