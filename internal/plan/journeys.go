package plan

import (
	"cmp"
	"slices"

	"velmora.example/roadside.git/internal/base/parallel"
	"velmora.example/roadside.git/internal/plan/journey"
)

// journeys is a band's sample, weighted by what a miss costs on each.
type journeys struct {
	journey.Weighted
	// gains and floors give, for each access point, the weight that passes it, and what it is
	// still worth when others cover all of that.
	gains, floors []float32
	// scale is the level of the weight of all journeys together.
	scale float32
}

// A rungSampling is all that a band's journeys depend on.
type rungSampling struct {
	sampling
	rung uint8
}

func (b band) rungSampling(depth int) rungSampling {
	return rungSampling{sampling{b.from, b.to, planningSeed, depth}, b.rung}
}

// journeys gives those of each band, for planning. The rungs of a slack are weighed together, from
// one sample, which a large city then lets go.
func (m *model) journeys(bands []band, depth int) []*journeys {
	var samplings []sampling
	rungs := map[sampling][]uint8{}
	for _, b := range bands {
		w := b.rungSampling(depth)
		if m.weighed[w] != nil || slices.Contains(rungs[w.sampling], w.rung) {
			continue
		}
		if rungs[w.sampling] == nil {
			samplings = append(samplings, w.sampling)
		}
		rungs[w.sampling] = append(rungs[w.sampling], w.rung)
	}
	weighed := parallel.Map(len(samplings), func(i int) []*journeys { return m.weigh(m.draw(samplings[i]), rungs[samplings[i]]) })
	for i, s := range samplings {
		for at, rung := range rungs[s] {
			m.weighed[rungSampling{s, rung}] = weighed[i][at]
		}
	}
	all := make([]*journeys, len(bands))
	for i, b := range bands {
		all[i] = m.weighed[b.rungSampling(depth)]
	}
	return all
}

// weigh gives a sample's journeys for each of these rungs.
func (m *model) weigh(sample *journey.Sample, rungs []uint8) (all []*journeys) {
	l, aps := m.links(), len(m.in.APs)
	weighings := make([]journey.Weighing, len(rungs))
	for i, rung := range rungs {
		m.in.rest()
		weights := make([]uint16, sample.Len())
		for j := range int32(sample.Len()) {
			weights[j] = uint16(l.missWeight(sample.Stops(j), float64(max(sample.Slack[j], 0)), rung))
		}
		weighings[i] = journey.Weighing{Weights: weights, Served: l.served[rung], Alike: l.alike(rung)}
	}
	for i, weighted := range sample.Weigh(weighings...) {
		rung, cover := rungs[i], weighted.Cover()
		w := &journeys{Weighted: weighted, gains: make([]float32, aps), floors: make([]float32, aps)}
		for ap := range int32(aps) {
			w.gains[ap] = cover.Gain(ap)
			w.floors[ap] = fullWeight*unseen*float32(l.use(l.supplies[ap], rung)) + redundancy*w.gains[ap]
		}
		w.scale = toLevels(float32(fullWeight * float64(max(sample.Len(), 1)) * cmp.Or(m.demand.ladders.mean[rung], 1)))
		all = append(all, w)
	}
	return all
}
