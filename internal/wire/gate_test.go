package wire

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestACrowdWhoseWorkNeverBlocksStillFillsAGate(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const callers = 1000
	var shed atomic.Int32
	var crowd sync.WaitGroup
	gate := NewGate(1, 0, func() { shed.Add(1) })
	for range callers {
		crowd.Go(func() {
			if gate.Enter(t.Context()) == nil {
				gate.Leave()
			}
		})
	}
	crowd.Wait()
	require.Greater(t, int(shed.Load()), callers/2)
}
