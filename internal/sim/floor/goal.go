package floor

import (
	"math"

	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/sim/score"
)

// A goal is the figure to bound, restated as chunks that are wanted by deadlines. Bytes are counted
// in full chunks, and loss in chunks that are lost whole.
type goal struct {
	*scenario.Physics
	disks bool
	// edges are the first chunks of the blocks, counted from a view's start. A block has one toll at
	// each access point, and may use all of the tablet's links, whatever the other blocks use. So more
	// blocks tighten the disks' part of the bound, and loosen the links'.
	edges []int32
}

// forever is a chunk number beyond any view's.
const forever = math.MaxInt32

func newGoal(p *scenario.Physics, disks bool) goal {
	if !disks {
		return goal{p, disks, []int32{0, forever}}
	}
	if p.Rungs() == 1 {
		return goal{p, disks, []int32{0, 4, 8, 16, 32, 64, 128, 256, 512, forever}}
	}
	// Each block more makes a missing chunk cheaper, so a ladder has fewer.
	return goal{p, disks, []int32{0, 16, 48, 112, 240, 496, forever}}
}

// ladder says whether the figure is viewing_loss, and not late_share.
func (g goal) ladder() bool { return g.Rungs() > 1 }

// ceiling is the most that the bound may be. A stall adds to the time that viewing_loss is divided
// by, and up to this much of its loss is set aside to make up for that.
func (g goal) ceiling() float64 {
	if !g.ladder() {
		return 1
	}
	return min(1, g.ChunkS/2)
}

func (g goal) nominal(start float64, n int32) float64 {
	return start + g.StartupS + float64(n)*g.ChunkS
}

// window gives the chunks that count, of an endless view that begins at start. With a ladder they are
// those whose whole playing time is in the window.
func (g goal) window(start float64) (from, to int32) {
	from = int32(math.Ceil(max(0, (g.ScoreFromS-g.nominal(start, 0))/g.ChunkS)))
	end := max(0, (g.ScoreToS-g.nominal(start, 0))/g.ChunkS)
	if g.ladder() {
		return from, int32(end)
	}
	return from, int32(math.Ceil(end))
}

// groupShare sets the chunks that share a deadline: one more for each so many since the view began.
// Larger groups are faster, and give their first chunks more time than they have.
const groupShare = 16

// groupEnd gives the end of the group that begins at chunk n, in a block that ends at end. Where a
// stall can move a chunk away from its toll, each deadline costs as a block does, so a block has only one.
func (g goal) groupEnd(n, end int32) int32 {
	if g.ladder() && g.disks {
		return end
	}
	return min(n+1+n/groupShare, end)
}

// deadline is when a group that ends before chunk end must have arrived. With a ladder that is when
// it has been played out, since after a short stall its last chunk begins later.
func (g goal) deadline(start float64, end int32) float64 {
	if g.ladder() {
		return g.nominal(start, end)
	}
	return g.nominal(start, end-1)
}

// A step is some bytes of each chunk, and the loss that each of them saves.
type step struct{ bytes, value float64 }

// missing is what a chunk loses if it isn't there by its deadline. A stall of one chunk's time loses
// chunk_s, and carries one chunk of every block past that block's deadline.
func (g goal) missing(blocks int) float64 {
	if !g.ladder() {
		return 1
	}
	return (g.ChunkS - g.ceiling()) / float64(blocks)
}

// steps climbs from nothing to the full rendition along the lower hull of loss against size, so each
// step's bytes are worth less than those before.
func (g goal) steps(missing float64) (steps []step) {
	if !g.ladder() {
		return []step{{1, missing}}
	}
	for size, loss := 0.0, missing; size < 1; {
		best, top := step{}, 1.0
		for rung := range g.Rungs() {
			next := g.RungShare(rung)
			value := (loss - 1 + score.Picture(g.Physics, rung)) / (next - size)
			if next > size && value > best.value {
				best, top = step{next - size, value}, next
			}
		}
		steps = append(steps, best)
		size, loss = top, loss-best.bytes*best.value
	}
	return steps
}
