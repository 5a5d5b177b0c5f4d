package fetch

import "velmora.example/roadside.git/internal/media/chunk"

// Clock says when the player needs each chunk.
type Clock struct {
	// First is the chunk that the view began with, and Next the one that the player needs next.
	First, Next int32
	// Stalled is the seconds that the player has lost so far.
	Stalled float64

	track *chunk.Track
	// Chunk i is due at epoch + track.Start(i).
	epoch float64
}

// Count gives the number of chunks in the title.
func (c *Clock) Count() int32 { return c.track.Count }

// Due gives the time at which the player needs a chunk.
func (c *Clock) Due(i int32) float64 { return c.epoch + c.track.Start(i) }

// DueAfter gives the first chunk that is due after the given time.
func (c *Clock) DueAfter(at float64) int32 { return max(c.Next, c.track.Before(at-c.epoch)) }

// Played gives the seconds of the title from the view's first chunk to its next.
func (c *Clock) Played() float64 { return c.track.Start(c.Next) - c.track.Start(c.First) }

// set has a chunk due at a time.
func (c *Clock) set(index int32, due float64) {
	shift := due - c.Due(index)
	c.epoch += shift
	c.Stalled = max(c.Stalled+shift, 0)
}
