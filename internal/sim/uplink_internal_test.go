package sim

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// A link that is asked at random, and serves one at a time, is busy for load/(1+load) of the time.
func TestAnUplinkIsAsBusyAsARealOneAndNeverFarAheadOfItsRate(t *testing.T) {
	const chunkSeconds, steps, warmup, mostAhead = 1.25, 20_000, 1000, 15.0
	for _, asksASecond := range []float64{0.2, 1, 5, 25, 100} {
		random := rand.New(rand.NewPCG(1, 2))
		var u uplink
		var busy, ahead float64
		for step := range steps {
			now := float64(step)
			u.settle(now, 1)
			ahead = max(ahead-1, 0)
			for at := now + random.ExpFloat64()/asksASecond; at < now+1; at += random.ExpFloat64() / asksASecond {
				if u.serves(at, chunkSeconds, random.Float64()) {
					u.take(chunkSeconds)
					busy += chunkSeconds
					ahead += chunkSeconds
				}
			}
			if step > warmup {
				require.Less(t, ahead, mostAhead, "%v asks a second, step %d", asksASecond, step)
			}
		}
		load := asksASecond * chunkSeconds
		require.InDelta(t, load/(1+load), busy/steps, 0.02, "%v asks a second", asksASecond)
	}
}

func TestASuddenCrowdGetsLittleMoreThanAnUplinkCarries(t *testing.T) {
	const stations, crowd, chunkSeconds, mostAhead = 48_000, 4000, 1.25, 30.0
	random := rand.New(rand.NewPCG(1, 2))
	for range 100 {
		var u uplink
		u.settle(0, 1)
		for _, size := range waves(stations) {
			for range size {
				asks := random.IntN(stations) < crowd
				if asks && u.serves(0, chunkSeconds, random.Float64()) {
					u.take(chunkSeconds)
				}
			}
			u.endWave()
		}
		u.settle(1, 1)
		require.Less(t, u.busyUntil, mostAhead)
	}
}
