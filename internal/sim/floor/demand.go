package floor

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sort"

	"velmora.example/roadside.git/internal/base/parallel"
	"velmora.example/roadside.git/internal/scenario"
)

// A journey is one view, and the contacts that can serve it.
type journey struct {
	*scenario.View
	// before is the contact that sets the district and the cellular rate at the view's start.
	before   scenario.Contact
	contacts []scenario.Contact
	blocks   []block
}

// A block is a run of a view's chunks that count, from its start.
type block struct {
	index    int
	from, to int32
	// rarity is the number of views for each that plays the block's most played chunk.
	rarity float64
	// sharers counts, for each contact, the views that could use a chunk of the block from one pull there.
	sharers []float32
}

// demand is all that the views want.
type demand struct {
	journeys []journey
	// watched is the most that the figure's losses are divided by, and due what cellular_load's bytes are.
	watched, due float64
}

func newDemand(g goal, vehicles []scenario.Vehicle, views []scenario.View, cuts []float64) *demand {
	d := &demand{journeys: make([]journey, len(views))}
	repeats := findRepeats(views)
	for i := range views {
		v := &views[i]
		d.count(g, v, cuts[i])
		d.journeys[i] = newJourney(v, vehicles[v.Vehicle].Contacts)
		// The tablet may still hold all of a title that it has played before.
		if !repeats[i] {
			d.journeys[i].blocks = g.blocks(v, cuts[i])
		}
	}
	if g.disks {
		d.compareTitles(g)
	}
	return d
}

func uncut(views int) []float64 { return slices.Repeat([]float64{math.Inf(1)}, views) }

// findRepeats marks the views whose title the vehicle has played before, or plays at another seat at any time.
func findRepeats(views []scenario.View) []bool {
	repeats := make([]bool, len(views))
	first := map[[2]int32]int{}
	for i, v := range views {
		key := [2]int32{v.Vehicle, v.Title}
		at, played := first[key]
		if !played {
			first[key] = i
			continue
		}
		repeats[i], repeats[at] = true, repeats[at] || views[at].Seat != v.Seat
	}
	return repeats
}

func (d *demand) count(g goal, v *scenario.View, cut float64) {
	began := g.nominal(v.Start, 0)
	d.due += min(max(0, math.Ceil((g.ScoreToS-began)/g.ChunkS)), float64(v.Chunks))
	if !g.ladder() {
		from, to := g.window(v.Start)
		d.watched += float64(max(0, min(to, v.Chunks)-from))
		return
	}
	end := min(cut, g.ScoreToS)
	// A stall before the window costs nothing, and can keep a view going until the next one.
	if g.disks || began >= g.ScoreFromS {
		end = min(end, g.nominal(v.Start, v.Chunks))
	}
	d.watched += max(0, end-max(began, g.ScoreFromS)) / g.ChunkS
}

func newJourney(v *scenario.View, contacts []scenario.Contact) journey {
	j := journey{View: v}
	first := sort.Search(len(contacts), func(i int) bool { return float64(contacts[i].Leave) > v.Start })
	j.contacts = contacts[first:]
	if len(contacts) > 0 {
		j.before = contacts[max(first-1, 0)]
	}
	return j
}

func (g goal) blocks(v *scenario.View, cut float64) (blocks []block) {
	from, to := g.window(v.Start)
	to = min(to, v.Chunks)
	for g.ladder() && to > from && g.nominal(v.Start, to) > cut {
		to--
	}
	for index := range len(g.edges) - 1 {
		b := block{index: index, from: max(from, g.edges[index]), to: min(to, g.edges[index+1])}
		if b.from < b.to {
			blocks = append(blocks, b)
		}
	}
	return blocks
}

// reach gives the contacts that begin before a time.
func (j *journey) reach(until float64) []scenario.Contact {
	return j.contacts[:sort.Search(len(j.contacts), func(i int) bool { return float64(j.contacts[i].Enter) >= until })]
}

// compareTitles works out what each block has in common with the other views of its title.
func (d *demand) compareTitles(g goal) {
	var byTitle [][]*journey
	for i := range d.journeys {
		j := &d.journeys[i]
		for int(j.Title) >= len(byTitle) {
			byTitle = append(byTitle, nil)
		}
		byTitle[j.Title] = append(byTitle[j.Title], j)
	}
	parallel.For(len(byTitle), func(title int) {
		setRarities(byTitle[title], len(d.journeys))
		countSharers(g, byTitle[title])
	})
}

func setRarities(journeys []*journey, views int) {
	var plays []int32
	for _, j := range journeys {
		plays = append(plays, make([]int32, max(0, int(j.First+j.Chunks)-len(plays)))...)
		for n := range j.Chunks {
			plays[j.First+n]++
		}
	}
	for _, j := range journeys {
		for i, b := range j.blocks {
			j.blocks[i].rarity = float64(views) / float64(slices.Max(plays[j.First+b.from:j.First+b.to]))
		}
	}
}

// A claim is the chunks of a title that one view could take from an access point.
type claim struct {
	journey  *journey
	from, to int32
}

func countSharers(g goal, journeys []*journey) {
	claims := map[int32][]claim{}
	for _, j := range journeys {
		for _, b := range j.blocks {
			for _, c := range j.reach(g.deadline(j.Start, b.to)) {
				// The first block to reach an access point claims for the later ones too.
				others := claims[c.AP]
				if len(others) == 0 || others[len(others)-1].journey != j {
					claims[c.AP] = append(others, claim{j, j.First + b.from, j.First + j.blocks[len(j.blocks)-1].to})
				}
			}
		}
	}
	for _, j := range journeys {
		for i := range j.blocks {
			b := &j.blocks[i]
			contacts := j.reach(g.deadline(j.Start, b.to))
			b.sharers = make([]float32, len(contacts))
			for at, c := range contacts {
				for _, other := range claims[c.AP] {
					if other.from < j.First+b.to && j.First+b.from < other.to {
						b.sharers[at]++
					}
				}
			}
		}
	}
}

// passers counts, for each access point and block, the most views that could take one chunk of the
// block from it, if every view were long enough.
func passers(g goal, d *demand, aps int) [][]float64 {
	length := int32(0)
	for _, j := range d.journeys {
		length = max(length, j.Chunks)
	}
	changes := make([][]int32, aps)
	for ap := range changes {
		changes[ap] = make([]int32, length+1)
	}
	last := make([]*journey, aps)
	for i := range d.journeys {
		j := &d.journeys[i]
		endless := *j.View
		endless.Chunks = length
		blocks := g.blocks(&endless, math.Inf(1))
		for _, b := range blocks {
			for _, c := range j.reach(g.deadline(j.Start, b.to)) {
				if last[c.AP] != j {
					last[c.AP] = j
					changes[c.AP][b.from]++
					changes[c.AP][blocks[len(blocks)-1].to]--
				}
			}
		}
	}
	return parallel.Map(aps, func(ap int) []float64 {
		most := make([]float64, len(g.edges)-1)
		count := int32(0)
		for index := range most {
			for n := g.edges[index]; n < min(g.edges[index+1], length); n++ {
				count += changes[ap][n]
				most[index] = max(most[index], float64(count))
			}
		}
		return most
	})
}

// redeal gives the views with what they play dealt out again, in a way that owes nothing to who played what.
func redeal(views []scenario.View) []scenario.View {
	plays := slices.Clone(views)
	slices.SortFunc(plays, func(a, b scenario.View) int {
		return cmp.Or(cmp.Compare(a.Title, b.Title), cmp.Compare(a.First, b.First), cmp.Compare(a.Chunks, b.Chunks))
	})
	dealt := slices.Clone(views)
	for i, from := range rand.New(rand.NewPCG(1, 1)).Perm(len(views)) {
		dealt[i].Title = plays[from].Title
		dealt[i].First = plays[from].First
		dealt[i].Chunks = plays[from].Chunks
	}
	return dealt
}
