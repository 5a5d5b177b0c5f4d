package wire

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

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

func TestAGateThatIsOfferedTwiceItsWorkRefusesAtOnceAndKeepsItsPace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const turn, wait, callers = time.Millisecond, 250 * time.Millisecond, 10_000
		gate := NewGate(1, wait, func() {})
		var served, refusedLate, servedLate atomic.Int32
		var crowd sync.WaitGroup
		for range callers {
			time.Sleep(turn / 2)
			crowd.Go(func() {
				came := time.Now()
				err := gate.Enter(t.Context())
				waited := time.Since(came)
				if Overloaded(err) {
					refusedLate.Add(int32(min(waited, 1)))
					return
				}
				if waited > wait*3/5 {
					servedLate.Add(1)
				}
				served.Add(1)
				time.Sleep(turn)
				gate.Leave()
			})
		}
		crowd.Wait()
		require.GreaterOrEqual(t, int(served.Load()), callers/2)
		require.Zero(t, refusedLate.Load())
		require.Zero(t, servedLate.Load())
	})
}

func TestACallerThatQueuesIsRefusedOnlyAfterTheWholeWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGate(1, time.Second, func() {})
		require.NoError(t, gate.Enter(t.Context()))
		gate.waiting, gate.pace = 100, time.Second
		began := time.Now()
		require.True(t, Overloaded(gate.Queue(t.Context())))
		require.Equal(t, time.Second, time.Since(began))
	})
}

func TestABurstAfterAPauseIsNotRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGate(1, 250*time.Millisecond, func() { t.Error("refused") })
		work := func(turn time.Duration) {
			if gate.Enter(t.Context()) == nil {
				time.Sleep(turn)
				gate.Leave()
			}
		}
		for _, burst := range []struct {
			callers int
			turn    time.Duration
		}{{2, 200 * time.Millisecond}, {500, 100 * time.Microsecond}} {
			var crowd sync.WaitGroup
			for range burst.callers {
				crowd.Go(func() { work(burst.turn) })
			}
			crowd.Wait()
		}
	})
}

func TestOneWhoOnlyPassesAGateKeepsNobodyOut(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	gate, refused := NewGate(1, 0, func() {}), 0
	const tries = 100
	for range tries {
		answer := make(chan error)
		go func() { answer <- gate.Queue(t.Context()) }() // It runs when Pass yields.
		gate.Pass(t.Context())
		if <-answer != nil {
			refused++
		} else {
			gate.Leave()
		}
	}
	require.Less(t, refused, tries/10, "only a preemption may have one refused")
}
