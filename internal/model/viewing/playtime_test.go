package viewing

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

var noon = float64(today.Unix())

// A player with any buffer plays at any speed up to the fastest, pauses, and drops its buffer at seeks.
func TestAViewCountsAllThatWasPlayedAndNoMoreThanCouldHaveBeen(t *testing.T) {
	for seed := range uint64(200) {
		rng := rand.New(rand.NewPCG(seed, 0))
		buffer, speed := []float64{8, 50, 200, 5000}[rng.IntN(4)], 0.5+1.5*float64(rng.IntN(4))/3
		var p Passage
		var given, inHand, played, counted float64
		for second := range 600 {
			now := noon + float64(second)
			for ; inHand < buffer; inHand, given = inHand+4, given+4 {
				counted += p.Bound(now, 4)
				require.GreaterOrEqual(t, counted+1e-6, played, "seed %d", seed)
			}
			require.LessOrEqual(t, counted, min(given, float64(Fastest*second+usualBuffer))+1e-6, "seed %d", seed)
			switch rng.IntN(50) {
			case 0:
				inHand = 0
			case 1, 2, 3: // It is paused.
			default:
				inHand, played = inHand-speed, played+speed
			}
		}
		require.GreaterOrEqual(t, counted+p.Bound(noon+600, 0)+1e-6, played, "seed %d", seed)
	}
}

func TestWhatIsReadFarAheadCountsAsTimePasses(t *testing.T) {
	var p Passage
	counted := p.Bound(noon, 600)
	for _, c := range []struct{ after, counts float64 }{{0, 50}, {10, 60}, {40, 90}, {100, 210}, {300, 600}, {9000, 600}} {
		counted += p.Bound(noon+c.after, 0)
		require.InDelta(t, c.counts, counted, 1e-6, "after %g s", c.after)
	}
	require.InDelta(t, usualBuffer, p.Bound(noon+20_000, 600), 1e-6, "a pause with nothing in hand is no time to play in")
}

func TestAReportCountsOnlyWhatCouldHaveBeenShown(t *testing.T) {
	p := Passage{Reports: true, Playtime: Playtime{At: noon}}
	report := func(after, shown float64) float64 { return p.Bound(noon+after, p.Show(shown)) }
	require.InDelta(t, 2*6+reportLead, report(6, 36_000), 1e-6)
	require.Zero(t, report(6, 36_000))
	require.InDelta(t, 100-2*6-reportLead, report(100, 100), 1e-6, "one wild report spoils no later one")
	require.InDelta(t, 7100, report(3600, 7200), 1e-6, "an app may report just once, at the end")
}

func TestSettingAClockGivesAViewNoTime(t *testing.T) {
	p := Passage{Reports: true, Playtime: Playtime{At: 40}}
	require.InDelta(t, reportLead, p.Bound(noon, p.Show(36_000)), 1e-6)
	require.Zero(t, p.Bound(50, p.Show(36_000)))
	require.InDelta(t, 20, p.Bound(60, p.Show(36_000)), 1e-6)
}
