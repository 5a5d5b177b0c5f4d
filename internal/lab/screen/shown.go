// Package screen judges a real player by what it shows: its position and the size of its picture. For
// drills it makes a film that can be played, and plays views of it with hls.js in Chromium.
package screen

import (
	"fmt"
	"math"
	"slices"
)

// Sample is what a player showed at one moment. At is in seconds since 1970.
type Sample struct {
	At, Position float64
	// Height is 0 before the first picture.
	Height int
}

// A Leg is a stretch of playing: from the start, a seek or the end of a pause.
type Leg struct {
	From, Until float64
	// Position is where it should begin, or NaN for wherever the player was.
	Position float64
}

// Ladder says how a film's rungs look on a screen, and what each is worth in viewing_loss.
type Ladder struct {
	Heights  []int
	Pictures []float64
	ChunkS   float64
}

func (l Ladder) pictureOf(height int) float64 { return l.Pictures[slices.Index(l.Heights, height)] }

// Shown is what a passenger saw, in seconds.
type Shown struct {
	// Start is the wait for the first picture, and Seeks that after all seeks and pauses.
	Start, Seeks, Stalled, Played float64
	// Reduced is played below the largest rung. Lost is the picture lost, by low rungs and by steps between rungs.
	Reduced, Lost float64
	// Skipped is the part of Played that the player leapt over by itself.
	Skipped float64
}

// Picture gives the share of the picture that was lost while playing.
func (s Shown) Picture() float64 { return s.Lost / max(s.Played, 1) }

func (s Shown) String() string {
	return fmt.Sprintf("start %4.1f  seeks %4.1f  stall %5.1f  picture %.3f", s.Start, s.Seeks, s.Stalled, s.Picture())
}

// Judge sums up a player's samples, of which it takes one about every 0.1 s.
func (l Ladder) Judge(samples []Sample, legs []Leg) (s Shown) {
	// A leg has begun once the player has moved a little, and not by a seek.
	const moved, jumped = 0.3, 3
	// A browser's position may lag for some frames, and then catch up.
	const leastLeap = 1
	var last Sample
	for n, leg := range legs {
		if math.IsNaN(leg.Position) {
			leg.Position = last.Position
		}
		began, reached := leg.Until, leg.Position
		for _, now := range samples {
			ahead := now.Position - leg.Position
			within := now.At >= leg.From && now.At <= leg.Until && now.Height != 0
			if !within || began == leg.Until && (ahead < moved || ahead > jumped) {
				continue
			}
			leap := (now.Position - last.Position) - (now.At - last.At)
			if began < leg.Until && leap > leastLeap {
				s.Skipped += leap
			}
			began = min(began, max(now.At-ahead, leg.From))
			s.Lost += (now.Position - reached) * (1 - l.pictureOf(now.Height))
			if now.Height != l.Heights[0] {
				s.Reduced += now.Position - reached
			}
			if last.Height != 0 {
				s.Lost += l.ChunkS * math.Abs(l.pictureOf(now.Height)-l.pictureOf(last.Height))
			}
			reached, last = now.Position, now
		}
		s.Played += reached - leg.Position
		s.Stalled += max(leg.Until-began-(reached-leg.Position), 0)
		if n == 0 {
			s.Start = began - leg.From
		} else {
			s.Seeks += began - leg.From
		}
	}
	return s
}

// Rungs gives the rung that was shown in the middle of each chunk, by the chunk's index.
func (l Ladder) Rungs(samples []Sample) map[int32]int {
	rungs := map[int32]int{}
	for _, s := range samples {
		index, part := math.Modf(s.Position / l.ChunkS)
		if s.Height != 0 && part > 0.4 && part < 0.6 {
			rungs[int32(index)] = slices.Index(l.Heights, s.Height)
		}
	}
	return rungs
}
