package fetch

import (
	"math"

	"velmora.example/roadside.git/internal/flow"
)

// balance compares need and supply for one block of chunks.
type balance struct {
	// first is the block's first chunk, and wanted has a bit for each that is still to be played.
	first  int32
	wanted uint8
	// needs is by rung, and rung is the one that is planned.
	needs  [MaxRungs]links
	rung   int
	supply supply
	// strain sums the strain on cellular over the hops at which the block comes due.
	strain, hops float64

	watched float64
	// pressure is what one more chunk in hand is worth by this block.
	pressure links
	// relief is what it is worth to fetch a chunk over cellular now, before that strain.
	relief float64
}

// links has a figure for the backhauls and one for the radios.
type links struct{ relay, radio float64 }

func (l links) plus(m links) links  { return links{l.relay + m.relay, l.radio + m.radio} }
func (l links) minus(m links) links { return links{l.relay - m.relay, l.radio - m.radio} }

// weighWatching sets the chance that each block is watched.
func (v *View) weighWatching(now float64, blocks []balance) {
	sampling := samplers * math.Exp(-(v.track.Start(v.next)-v.track.Start(v.first))/meanSampled)
	sampling /= sampling + 1 - samplers
	ahead, each := max(v.nominal(v.next)-now, 0), block*v.track.Seconds
	mean := meanView
	if v.choosesRungs() {
		mean = ladderView
	}
	stays, samples := math.Exp(-ahead/mean), math.Exp(-ahead/meanSampled)
	staysOn, samplesOn := math.Exp(-each/mean), math.Exp(-each/meanSampled)
	for i := range blocks {
		blocks[i].watched = (1-sampling)*stays + sampling*samples
		stays, samples = stays*staysOn, samples*samplesOn
	}
}

// weigh sets each block's pressure. A chunk in hand eases every later shortage too.
func (v *View) weigh(now float64, blocks []balance) {
	var need, bid links
	var have supply
	strained := v.strain()
	// Where cellular can't help, the links go first to whoever is nearest to stalling.
	favour := nearFirst * min(max(v.slowness(v.cellularRate())-nearFrom, 0)/2, 1)
	for i := range blocks {
		b := &blocks[i]
		need = need.plus(b.needs[b.rung])
		have.add(&b.supply, 1)
		if b.hops > 0 {
			strained = b.strain / b.hops
		}
		if i < 8 || i%4 == 0 { // Far ahead, prices change slowly.
			most := v.lateCost(strained)
			bid = links{price(need.relay, &have.relay, most), price(need.radio, &have.radio, most)}
		}
		ahead := max(v.due(b.first)-now, 0)
		distance := ahead / (ahead + nearSeconds)
		weight := b.watched * (1 - favour*distance)
		b.pressure = links{weight * bid.relay, weight * bid.radio}
		b.relief = strained * max(b.pressure.relay, b.pressure.radio)
	}
	for i := len(blocks) - 2; i >= 0; i-- {
		b, later := &blocks[i], &blocks[i+1]
		b.pressure = links{max(b.pressure.relay, later.pressure.relay), max(b.pressure.radio, later.pressure.radio)}
		b.relief = max(b.relief, later.relief)
	}
}

// bidSpans are the parts of the range of worths that each of flow.Bids stands for.
var bidSpans = [flow.Levels]float64{0.06, 0.14, 0.22, 0.26, 0.32}

// price gives the bid that it will likely take to get all that is needed. It is most if none will do.
func price(need float64, have *[flow.Levels]float32, most float64) (bid float64) {
	for k, span := range bidSpans {
		span = min(span, most)
		bid, most = bid+span*shortage(need, float64(have[k])), most-span
	}
	return bid
}

// shortage gives the chance that a need exceeds a supply, both being rough. Its tails are long.
func shortage(need, have float64) float64 {
	return 0.5 + 0.5*(need-have)/math.Sqrt(sq(doubt(need, have))+sq(need-have))
}

func doubt(need, have float64) float64 { return doubtFloor + doubtRoot*math.Sqrt(max(need+have, 0)) }
