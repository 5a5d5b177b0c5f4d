package fetch_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/fetch"
)

// fallingAt gives a link that falls to a sixth.
func fallingAt(at float64) func(now float64) float64 {
	return func(now float64) float64 {
		if now < at {
			return config.CellularRate
		}
		return config.CellularRate / 6
	}
}

func TestAnEarlyFallCostsNoMorePictureThanShakaLoses(t *testing.T) {
	// Each rung below the top, and each rung of a step, loses a third of a chunk's picture.
	thirdsLost := func(rungs []int) (lost int) {
		for i, rung := range rungs {
			last := rungs[max(i-1, 0)]
			lost += rung + max(rung-last, last-rung)
		}
		return lost
	}
	shakasBest := []int{2, 1, 1, 1, 1, 2, 2, 2, 2, 2}
	rungs, stalled := play(fallingAt(4.5)) // With no look-up, sound or round trips, this stands for 6 s on a real tablet.
	ours := rungs[:len(shakasBest)]
	require.LessOrEqual(t, thirdsLost(ours), thirdsLost(shakasBest), ours)
	require.Zero(t, stalled)
}

func TestALinkThatSwingsFillsTheCushionBeforeThePicture(t *testing.T) {
	const full = size / 4
	_, stalled := play(func(now float64) float64 {
		if now > 70 && now < 105 {
			return 0
		}
		return full * []float64{0.9, 0.3, 0.6, 0.2}[int(now/6)%4]
	})
	require.Zero(t, stalled)
}

func TestALinkThatSwingsGetsALongerCushion(t *testing.T) {
	const full = size / 4
	_, stalled := play(func(now float64) float64 {
		if now > 70 && now < 150 {
			return 0
		}
		return full * []float64{4, 0.8}[int(now/4)%2]
	})
	require.Zero(t, stalled)
}

func TestOneFallIsNoSwing(t *testing.T) {
	rungs, _ := play(fallingAt(6))
	require.NotContains(t, rungs, 3)
}

func TestAHiccupOfTheLinkEndsNoGet(t *testing.T) {
	for from := 0.6; from < 5; from += 0.1 {
		rungs, stalled := play(func(now float64) float64 {
			if now > from && now < from+0.5 {
				return 0
			}
			return config.CellularRate
		})
		require.NotContains(t, rungs, 3, from)
		require.Zero(t, stalled)
	}
}

func TestSoundThatWaitsBehindThePictureIsNoSlowLink(t *testing.T) {
	trip, aside := fetch.NewTrip(), config
	aside.IsAside = true
	sound := fetch.NewView(aside, trip, 0, ladder()[3:], 0)
	sound.Ended(3, sound.Step(0).Gets[0].ID, size>>3, fetch.Whole)
	picture := fetch.NewView(config, trip, 3, ladder(), 0)
	require.Equal(t, 2, picture.Step(3).Gets[0].Rung)
}
