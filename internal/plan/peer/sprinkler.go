package peer

import (
	"math"
	"math/rand/v2"
	"slices"

	"velmora.example/roadside.git/internal/base/parallel"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/plan/journey"
)

// covers is how many different path covers each band has, to spread its chunks over the disks.
const covers = 32

// pathCovers is Sprinkler's rule: every quickest route that is as long as the drive before a chunk's
// deadline meets a copy, with as few copies as a greedy choice finds. Each access point follows it
// for as many titles as fit on its own disk, best first, which does at least as well as any one
// number of titles for the whole city.
type pathCovers struct {
	edges  []int32
	masks  [][]uint32 // by access point and band: the covers that it is in
	ranks  map[chunk.TrackID]int
	titles []int // by access point
}

func sprinkler(c *city) placement.Map {
	const depth = 40
	p := &pathCovers{edges: c.edges(1.25), ranks: map[chunk.TrackID]int{}}
	_, order := c.titleValues()
	chunks := make([]float64, len(p.edges)-1)
	for rank, slot := range order {
		p.ranks[c.Tracks[slot].ID] = rank
		for band := range chunks {
			chunks[band] += float64(max(0, min(p.edges[band+1], c.Tracks[slot].Count)-p.edges[band]))
		}
	}
	for range c.APs {
		p.masks = append(p.masks, make([]uint32, len(chunks)))
	}
	routes := journey.NewTraffic(c.Map(), nil, c.JoinS)
	samples := parallel.Map(len(chunks), func(band int) *journey.Sample {
		return routes.Sample(uint64(band), depth, func(*rand.Rand) float64 { return c.StartupS + float64(p.edges[band])*c.chunkS })
	})
	load := make([]float64, len(c.APs))
	for i := range covers {
		costs := c.costs(load)
		for band, cover := range parallel.Map(len(chunks), func(band int) []int32 { return pathCover(samples[band], costs, band == 0, i) }) {
			for _, ap := range cover {
				p.masks[ap][band] |= 1 << i
				load[ap] += chunks[band]
			}
		}
	}
	p.titles = parallel.Map(len(c.APs), func(ap int) int {
		room, held := float64(c.room(ap)), chunk.NewSet(c.longest)
		for rank, slot := range order {
			p.covered(int32(ap), &c.Tracks[slot].Track, held)
			if room -= c.size(slot) * float64(held.Len()); room < 0 {
				return rank
			}
		}
		return len(order)
	})
	return p
}

// costs makes the disks that are fuller than the rest dearer, so that the most titles fit.
func (c *city) costs(load []float64) []float64 {
	costs, mean := make([]float64, len(load)), 1e-9
	for ap := range load {
		costs[ap] = load[ap] / float64(c.room(ap)+1)
		mean += costs[ap] / float64(len(load))
	}
	for ap, fullness := range costs {
		costs[ap] = math.Exp(min(fullness/mean, 10))
	}
	return costs
}

// pathCover chooses access points until every path of the sample meets one, or all of them.
func pathCover(sample *journey.Sample, costs []float64, all bool, seed int) (cover []int32) {
	order, alone := rand.New(rand.NewPCG(uint64(seed), uint64(sample.Len()))).Perm(len(costs)), make([]int32, len(costs))
	for ap := range int32(len(costs)) {
		alone[ap] = int32(len(sample.Passing(ap)))
		if all {
			cover = append(cover, ap)
		}
	}
	if all || len(costs) == 0 {
		return cover
	}
	v := newCoverage(sample, alone)
	for threshold := float64(slices.Max(alone)); slices.Max(v.gains) > 0; threshold *= 0.85 {
		for _, ap := range order {
			if float64(v.gains[ap]) >= threshold*costs[ap] {
				v.add(int32(ap))
				cover = append(cover, int32(ap))
			}
		}
	}
	return cover
}

func (p *pathCovers) Held(ap int32, track *chunk.Track, into chunk.Set) {
	if rank, ok := p.ranks[track.ID]; ok && rank < p.titles[ap] {
		p.covered(ap, track, into)
	} else {
		clear(into)
	}
}

// covered gives the chunks whose cover the access point is in. A track's chunks take the covers in turn.
func (p *pathCovers) covered(ap int32, track *chunk.Track, into chunk.Set) {
	clear(into)
	for band, mask := range p.masks[ap] {
		turns := (uint64(mask)<<covers | uint64(mask)) >> (track.ID % covers) & (1<<covers - 1)
		turns |= turns << covers
		for from, end := p.edges[band], min(p.edges[band+1], track.Count); mask != 0 && from < end; from = (from/64 + 1) * 64 {
			into[from/64] |= turns & (^uint64(0) << (from % 64)) & (^uint64(0) >> max(0, (from/64+1)*64-end))
		}
	}
}
