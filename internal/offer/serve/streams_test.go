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
