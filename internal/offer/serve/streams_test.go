package serve_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/bidding"
)

func TestHowManyTabletsARadioServesAtOnceIsMeasured(t *testing.T) {
	tablets := []bidding.Tablet{1, 2, 3, 4, 5, 6, 7, 8}
	for _, real := range []float64{1, 2, 2.5, 4} {
		for _, guess := range []float64{1, 2.5, 6} {
			cfg, dice := channel, rand.New(rand.NewPCG(uint64(2*real), uint64(guess)))
			cfg.RadioRate, cfg.MeasuresStreams = guess*cfg.LinkRate, true
			a := newAir(cfg, func(tablet bidding.Tablet, now float64) float64 { // Each passes a mast again and again.
				return (0.5 + 0.3*math.Sin(now/3+float64(tablet))) * (0.5 + dice.Float64())
			})
			a.streams = real
			a.keepBusy(120, tablets...)
			require.InEpsilon(t, real, a.Streams(), 0.2, "from a guess of %v", guess)

			a.streams = 1
			a.keepBusy(300, tablets...)
			require.InEpsilon(t, 1, a.Streams(), 0.2, "once all but one of %v have failed", real)
		}
	}
}

// In one queue, a connection that is up to speed keeps most of it from one that starts.
func TestANewcomerThatIsCrowdedOutIsNoSecondStream(t *testing.T) {
	cfg := channel
	cfg.RadioRate, cfg.MeasuresStreams = 2.5*cfg.LinkRate, true
	a := newAir(cfg, func(tablet bidding.Tablet, now float64) float64 { return 0.5 + 0.3*math.Sin(now/3+float64(tablet)) })
	began, last := map[bidding.Tablet]float64{}, map[bidding.Tablet]float64{}
	a.weight = func(tablet bidding.Tablet) float64 {
		if a.now > last[tablet]+2*airTick {
			began[tablet] = a.now
		}
		last[tablet] = a.now
		return min(0.02+a.now-began[tablet], 1)
	}
	for tablet := bidding.Tablet(2); a.now < 60; tablet++ {
		a.keepBusy(1, 1)
		a.keepBusy(0.3, 1, tablet)
		for _, ticket := range a.waiting(tablet) { // Its chunk was a small one.
			a.finish(ticket)
		}
	}
	require.InDelta(t, 1, a.Streams(), 0.2)
}
