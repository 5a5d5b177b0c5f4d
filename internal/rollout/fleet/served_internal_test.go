package fleet

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// Paused nodes pass on old counters, also of a process that has since been replaced.
func TestASitesBytesCountOnceInWhateverOrderItsCountersCome(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		type word struct {
			siteCounter
			at, comes float64
		}
		var words []word
		var total int64
		for run := range uint64(mostRuns) {
			var sent int64
			for beat := range 20 {
				sent += random.Int64N(1e6)
				at := float64(100*int(run) + 2*beat + 10)
				words = append(words, word{siteCounter{Run: run + 1, Sent: sent, Hit: sent, Uptime: float32(2*beat + 1)}, at, at + float64(random.IntN(2)*random.IntN(200))})
			}
			total += sent
		}
		slices.SortFunc(words, func(a, b word) int { return int(a.comes - b.comes) })
		var s served
		var sum gain
		for _, w := range words {
			g := s.hear(&w.siteCounter, w.at, false)
			sum.sent, sum.hit = sum.sent+g.sent, sum.hit+g.hit
		}
		require.Equal(t, gain{sent: float64(total), hit: float64(total)}, sum, "seed %d", seed)
	}
}

func TestBytesThatAnEarlierLeaderMayHaveCountedAreNamedAndNotCounted(t *testing.T) {
	s := served{from: 100}
	require.Zero(t, s.hear(&siteCounter{Run: 1, Sent: 10, Uptime: 50}, 90, false), "it was held up since before the term")
	require.Equal(t, gain{unknownFrom: 100, unknownTo: 130}, s.hear(&siteCounter{Run: 1, Sent: 500, Uptime: 90}, 130, false))
	require.Equal(t, gain{sent: 100}, s.hear(&siteCounter{Run: 1, Sent: 600, Uptime: 92}, 132, false))
	require.Equal(t, gain{unknownFrom: 132, unknownTo: 140}, s.hear(&siteCounter{Run: 2, Sent: 900, Uptime: unknownUptime}, 140, false), "release 6 on a new stream")
}

func TestAMessageThatWasHeldUpIsDatedByItsSendersClock(t *testing.T) {
	var line transit
	for sent := 1.0; sent < 1000; sent += 2 {
		received, heldUp := 5000+sent, 0.0
		if sent > 300 && sent < 350 { // The link is silent, and all come at its end.
			received, heldUp = 5350, 350-sent
		}
		require.InDelta(t, heldUp, line.of(sent, received), 1e-6)
	}
	require.Zero(t, line.of(0, 9000))
}
