// Package peer builds the placements that ours is compared with. Each has the whole disk and the
// planner's own inputs, its model of demand included.
package peer

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"velmora.example/roadside.git/internal/base/ranking"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/plan"
)

var builders = []struct {
	name  string
	build func(*city) placement.Map
}{
	{"top-titles", topTitles},
	{"top-chunks", topChunks},
	{"lru", warmLRU},
	{"sprinkler", sprinkler},
	{"femto", femto},
	{"random", random},
	{"everything", func(*city) placement.Map { return everything{} }},
}

// usualRungUse is how a peer values the renditions of a ladder, unless it is told. It was the best of
// those tried in journal/ladder.md.
var usualRungUse = []float64{1, 0.02, 0.002}

// Names lists the peers. The last has unlimited disks, so it is a floor and no rival.
func Names() (names []string) {
	for _, b := range builders {
		names = append(names, b.name)
	}
	return names
}

// New builds a peer by name. For "lru" it gives what the caches hold when a run starts warm.
func New(name string, in *plan.Input) (placement.Map, error) {
	i := slices.Index(Names(), name)
	if i < 0 {
		return nil, fmt.Errorf("no placement is called %q; the peers are %s", name, strings.Join(Names(), ", "))
	}
	if err := in.Check(); err != nil {
		return nil, err
	}
	// With tracks of one size side by side, a drawn placement is off by at most a chunk of each size.
	sorted := *in
	if in.RungUse == nil {
		sorted.RungUse = usualRungUse
	}
	sorted.Tracks = slices.Clone(in.Tracks)
	slices.SortStableFunc(sorted.Tracks, func(a, b plan.Track) int { return cmp.Compare(b.Bytes, a.Bytes) })
	c := &city{Input: &sorted, demand: sorted.Demand(), stocked: sorted.Stocked(), slots: map[chunk.TrackID]int{}}
	for slot, t := range c.Tracks {
		if slot > 0 && t.Bytes != c.Tracks[slot-1].Bytes {
			c.sizes++
		}
		c.slots[t.ID] = slot
		c.chunkBytes = max(c.chunkBytes, t.Bytes, int64(slices.Max(append([]int32{0}, t.Sizes...))))
		c.longest = max(c.longest, t.Count)
		c.chunkS = max(c.chunkS, t.Seconds)
	}
	return builders[i].build(c), nil
}

// city is the input with what all peers work out from it. They count room in chunks of the
// largest size, and value each chunk by its plays for that much room.
type city struct {
	*plan.Input
	demand     *plan.Demand
	stocked    plan.Stocked
	slots      map[chunk.TrackID]int
	chunkBytes int64
	chunkS     float64
	longest    int32
	sizes      int64 // beyond the first
}

// room gives the number of chunks that fit on a disk.
func (c *city) room(ap int) int64 { return max(c.APs[ap].Disk/max(c.chunkBytes, 1)-c.sizes, 0) }

// size gives the room that one chunk of a track takes.
func (c *city) size(slot int) float64 {
	return float64(max(c.Tracks[slot].Bytes, 1)) / float64(max(c.chunkBytes, 1))
}

// value gives the chance that a view plays one given chunk of a track, between two indexes, for its size.
func (c *city) value(slot int, from, to int32) float64 {
	length := float64(c.Tracks[slot].Count) * c.chunkS
	plays := c.demand.Popularity[slot] * c.stocked.Lacking(&c.Tracks[slot], from, to)
	return plays * c.demand.Played(float64(from)*c.chunkS, float64(to)*c.chunkS, length) / c.size(slot)
}

// edges splits the positions of the longest track into ranges, each wider by a factor.
func (c *city) edges(growth float64) []int32 {
	edges := []int32{0}
	for at := int32(0); at < c.longest; {
		at = max(at+1, int32(float64(at)*growth))
		edges = append(edges, at)
	}
	return edges
}

// titleValues gives each track's mean chunk value, and the tracks in falling order of it.
func (c *city) titleValues() (values []float64, order []int) {
	values, edges := make([]float64, len(c.Tracks)), c.edges(1.1)
	for slot, t := range c.Tracks {
		for i := 0; edges[i] < t.Count; i++ {
			to := min(edges[i+1], t.Count)
			values[slot] += c.value(slot, edges[i], to) * float64(to-edges[i]) / float64(t.Count)
		}
	}
	return values, ranking.Of(values)
}

type everything struct{}

func (everything) Held(_ int32, track *chunk.Track, into chunk.Set) { holdAll(track, into) }

func holdAll(track *chunk.Track, into chunk.Set) {
	clear(into)
	for word := range track.Count / 64 {
		into[word] = ^uint64(0)
	}
	if rest := track.Count % 64; rest > 0 {
		into[track.Count/64] = 1<<rest - 1
	}
}
