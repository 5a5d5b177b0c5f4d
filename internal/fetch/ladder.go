package fetch

import (
	"math"

	"velmora.example/roadside.git/internal/media/chunk"
)

// NoRung stands for a chunk that is in no rung.
const NoRung = -1

// A Rung is one rendition of a title.
type Rung struct {
	Track *chunk.Track
	// Size is a share of the largest rendition's, and Picture is from 0 for the smallest to 1 for the largest.
	// A last resort's is below 0.
	Size, Picture float64
}

// A Ladder has a title's rungs, largest first. One rendition is a ladder of one rung.
type Ladder []Rung

// newLadder gives a rung for each track, and those of them that are not a last resort.
func newLadder(tracks []*chunk.Track) (all, ladder Ladder) {
	planned := len(tracks)
	if planned > 1 && tracks[planned-1].LastResort {
		planned--
	}
	share := func(t *chunk.Track) float64 { return float64(max(t.Bytes, 1)) / float64(max(tracks[0].Bytes, 1)) }
	smallest := share(tracks[planned-1])
	for _, t := range tracks {
		all = append(all, Rung{Track: t, Size: share(t), Picture: chunk.Picture(share(t), smallest)})
	}
	if planned == 1 && len(all) > 1 { // One rung has no scale.
		all[1].Picture = 0
	}
	return all, all[:planned]
}

// Lowest gives the smallest rung.
func (l Ladder) Lowest() int { return len(l) - 1 }

func (l Ladder) bytes(p Part) int64 { return l[p.Rung].Track.Size(p.Index) }

// bitrate is in bytes a second.
func (l Ladder) bitrate(rung int) float64 {
	return float64(l[rung].Track.Bytes) / max(l[rung].Track.Seconds, 1e-3)
}

// step gives the picture that is lost by changing from one rung to another.
func (l Ladder) step(from, to int) float64 {
	if from == NoRung || to == NoRung {
		return 0
	}
	return math.Abs(l[from].Picture - l[to].Picture)
}

// stallPrice is what the lowest rung's bytes are worth where nothing else keeps the film playing.
// A second of stall loses as much as a chunk with no picture.
func (l Ladder) stallPrice() float64 { return l[0].Track.Seconds / l[l.Lowest()].Size }

// stepPrice is the price above which a run of chunks is better had in the rung below.
func (l Ladder) stepPrice(rung int) float64 {
	return l.step(rung, rung+1) / max(l[rung].Size-l[rung+1].Size, 1e-9)
}

// holePrice is what a rung's bytes are worth for a chunk between two of that rung. Played a rung lower,
// it would lose the step three times: in its own picture, and in going down and up again.
func (l Ladder) holePrice(rung int) float64 {
	if rung == l.Lowest() {
		return l.stallPrice()
	}
	return min(3*l.stepPrice(rung), l.stallPrice())
}
