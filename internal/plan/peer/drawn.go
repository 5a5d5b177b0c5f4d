package peer

import (
	"math"
	"math/rand/v2"
	"sort"

	"velmora.example/roadside.git/internal/base/parallel"
	"velmora.example/roadside.git/internal/base/ranking"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
)

// run is a range of a track's chunks that have the same value.
type run struct {
	band        int
	from, to    int32
	value, size float64 // of each chunk
}

func (r run) room() float64 { return r.size * float64(r.to-r.from) }

// drawn holds each chunk with a chance that depends on the disk's size but not on where it stands.
// The chances are laid end to end, and an access point takes the chunks at every whole step from a
// random start. So it holds each with just that chance, and never more than their sum.
type drawn struct {
	slots  map[chunk.TrackID]int
	runs   []run
	first  []int       // by track: its first run
	ends   [][]float64 // by access point, shared between like disks: where each run's chances end
	starts []float64   // by access point
}

// draw makes a drawn placement. Chances gives each run's chance, for a disk of so many chunks.
func (c *city) draw(edges []int32, chances func(runs []run, room float64) []float64) *drawn {
	d := &drawn{slots: c.slots}
	for slot, t := range c.Tracks {
		d.first = append(d.first, len(d.runs))
		for band := 0; edges[band] < t.Count; band++ {
			from, to := edges[band], min(edges[band+1], t.Count)
			d.runs = append(d.runs, run{band, from, to, c.value(slot, from, to), c.size(slot)})
		}
	}
	d.first = append(d.first, len(d.runs))
	// Disks within 2% of each other count as the smallest of them.
	class := func(ap int) int { return int(math.Log1p(float64(c.room(ap))) / 0.02) }
	rooms, ends := map[int]int64{}, map[int][]float64{}
	for ap := range c.APs {
		if room, ok := rooms[class(ap)]; !ok || c.room(ap) < room {
			rooms[class(ap)] = c.room(ap)
		}
	}
	r := rand.New(rand.NewPCG(1, 6))
	for ap := range c.APs {
		if ends[class(ap)] == nil {
			line := []float64{0}
			for i, chance := range chances(d.runs, float64(rooms[class(ap)])) {
				line = append(line, line[i]+chance*float64(d.runs[i].to-d.runs[i].from))
			}
			ends[class(ap)] = line
		}
		d.ends, d.starts = append(d.ends, ends[class(ap)]), append(d.starts, r.Float64())
	}
	return d
}

func (d *drawn) Held(ap int32, track *chunk.Track, into chunk.Set) {
	clear(into)
	slot, ok := d.slots[track.ID]
	if !ok {
		return
	}
	ends := d.ends[ap]
	at := math.Ceil(ends[d.first[slot]]-d.starts[ap]) + d.starts[ap]
	for i := d.first[slot]; i < d.first[slot+1]; i++ {
		for r := &d.runs[i]; at < ends[i+1]; at++ {
			into.Add(min(r.from+int32((at-ends[i])/(ends[i+1]-ends[i])*float64(r.to-r.from)), r.to-1))
		}
	}
}

// fill gives the runs' chances at the highest scale at which they fit in so many chunks.
func fill(runs []run, room float64, chance func(r run, scale float64) float64) []float64 {
	const steps, octaves = 1 << 22, 128
	scale := func(step int) float64 { return math.Exp2(octaves * (float64(step)/steps - 0.25)) }
	step := sort.Search(steps, func(step int) bool {
		total, s := 0.0, scale(step+1)
		for _, r := range runs {
			total += chance(r, s) * r.room()
		}
		return total > room
	})
	chances := make([]float64, len(runs))
	for i, r := range runs {
		if step > 0 {
			chances[i] = chance(r, scale(step))
		}
	}
	return chances
}

// topChunks puts the most valuable chunks on every disk.
func topChunks(c *city) placement.Map {
	return c.draw(c.edges(1.08), func(runs []run, room float64) []float64 {
		chances := make([]float64, len(runs))
		for _, i := range ranking.By(len(runs), func(i int) float64 { return runs[i].value }) {
			if chunks := runs[i].room(); chunks <= room {
				chances[i], room = 1, room-chunks
			}
		}
		return chances
	})
}

// warmLRU gives the steady state of pull-through caches, by Che's approximation: a cache holds what
// was asked of it within a time that is just long enough to fill it.
func warmLRU(c *city) placement.Map {
	return c.draw(c.edges(1.15), func(runs []run, room float64) []float64 {
		return fill(runs, room, func(r run, time float64) float64 { return -math.Expm1(-r.value * r.size * time) })
	})
}

// random gives each chunk the copy count that is best when copies are drawn without the map: the
// last copy of every chunk adds the same expected number of hits.
func random(c *city) placement.Map {
	const depth, points = 40, 512
	edges, traffic := c.edges(1.15), c.Traffic()
	chance := func(point int) float64 { return math.Pow(float64(point)/points, 3) }
	// For each band and chance: the hits that a little more chance adds, for a chunk of value 1.
	slopes := parallel.Map(len(edges)-1, func(band int) []float64 {
		sample := traffic.Sample(uint64(band), depth, func(r *rand.Rand) float64 {
			return c.StartupS + c.demand.Slack(r, float64(edges[band])*c.chunkS, float64(edges[band+1])*c.chunkS)
		})
		met, slopes := make([]float64, len(c.APs)+1), make([]float64, points)
		for j := range int32(sample.Len()) {
			met[len(sample.Stops(j))] += 1 / float64(sample.Len())
		}
		for n, share := range met {
			for point := 0; point < points && n > 0 && share > 0; point++ {
				slopes[point] += share * float64(n) * math.Pow(1-chance(point), float64(n-1))
			}
		}
		return slopes
	})
	return c.draw(edges, func(runs []run, room float64) []float64 {
		return fill(runs, room, func(r run, scale float64) float64 {
			return chance(sort.Search(points, func(point int) bool { return (slopes[r.band][point]+1e-9)*r.value*scale < 1 }))
		})
	})
}
