package players_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// A leg is a stretch of playing: from the start, a seek or the end of a pause.
type leg struct {
	from, until float64
	// position is where it should begin, or NaN for wherever the player was.
	position float64
}

// shown is what a passenger saw, in seconds.
type shown struct {
	// start is the wait for the first picture, and seeks that after all seeks and pauses.
	start, seeks, stalled, played float64
	// lost is the picture lost, by low rungs and by steps between rungs, as in viewing_loss.
	lost float64
}

func (s shown) picture() float64 { return s.lost / max(s.played, 1) }

// loss counts a second of stall as one chunk's picture.
func (s shown) loss() float64 {
	waited := s.stalled + s.seeks + max(s.start-2, 0)
	return (s.lost + waited*chunkSeconds) / (s.played + waited)
}

func (s shown) String() string {
	return fmt.Sprintf("start %4.1f  seeks %4.1f  stall %5.1f  picture %.3f  loss %.3f", s.start, s.seeks, s.stalled, s.picture(), s.loss())
}

func pictureOf(height int) float64 {
	return 1 - float64(slices.Index(heights, height))/float64(len(heights)-1)
}

func judge(samples []sample, legs []leg) (s shown) {
	// A leg has begun once the player has moved a little, and not by a seek.
	const moved, jumped = 0.3, 3
	var last sample
	for n, l := range legs {
		if math.IsNaN(l.position) {
			l.position = last.Position
		}
		began, reached := l.until, l.position
		for _, now := range samples {
			ahead := now.Position - l.position
			if now.At < l.from || now.At > l.until || now.Height == 0 || began == l.until && (ahead < moved || ahead > jumped) {
				continue
			}
			began = min(began, max(now.At-ahead, l.from))
			s.lost += (now.Position - reached) * (1 - pictureOf(now.Height))
			if last.Height != 0 {
				s.lost += chunkSeconds * math.Abs(pictureOf(now.Height)-pictureOf(last.Height))
			}
			reached, last = now.Position, now
		}
		s.played += reached - l.position
		s.stalled += max(l.until-began-(reached-l.position), 0)
		if n == 0 {
			s.start = began - l.from
		} else {
			s.seeks += began - l.from
		}
	}
	return s
}

func TestTheJudgeSeesWaitsStallsAndSteps(t *testing.T) {
	var samples []sample
	for at := range 21 { // It starts at 2, stands still from 10 to 13, and is one rung down after that.
		s := sample{At: float64(at), Position: float64(max(at-2, 0) - min(max(at-10, 0), 3)), Height: heights[0]}
		if at > 13 {
			s.Height = heights[1]
		}
		samples = append(samples, s)
	}
	got := judge(samples, []leg{{0, 20, 0}, {20, 25, 100}})
	require.InDelta(t, (7+chunkSeconds)/3.0, got.lost, 1e-9)
	require.Equal(t, shown{start: 2, seeks: 5, stalled: 3, played: 15, lost: got.lost}, got)
}
