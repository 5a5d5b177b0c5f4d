package plan

import (
	"cmp"
	"math"

	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/plan/journey"
)

const (
	// fullWeight is the weight of a journey with plenty of slack and no backhaul to spare. One with
	// no slack weighs 1+urgency times as much, since a miss there can't be relayed ahead of time.
	// Half of that is gone at urgentS.
	fullWeight, urgency, urgentS = 64, 2, 6
	// A copy that covers nothing new is still worth a part of a journey that the sample may have
	// missed, and a part of all that pass it, since access points fail.
	unseen, redundancy = 0.04, 0.002

	// A journey's links are those of its last relayStops access points, which is about as far back as a
	// tablet loads up. One of relayS seconds can use half of its share of their backhauls.
	relayStops, relayS = 32, 3

	// A journey with less weight than this left counts as covered.
	leastWeight = 6
)

// links is what each access point can do for a tablet in its usual crowd.
type links struct {
	supplies []supply
	// served is, for each rung, the chance that the radio has time to send it a copy.
	served [placement.Rungs][]float32
	// byUse says that a journey counts only as far as it is likely to play the rung.
	byUse bool
}

func (c *catalogue) rateLinks() links {
	ladders := &c.demand.ladders
	l := links{byUse: ladders.mean != uses{}}
	for _, ap := range c.in.APs {
		s, crowd := ladders.supplyAt(c.in, ap), ladders.crowdAt(ap)
		l.supplies = append(l.supplies, s)
		for rung := range l.served {
			served := easyRadio * s.radio * (1 + crowd) / max(crowd, 1e-9) * math.Exp2(float64(rung))
			l.served[rung] = append(l.served[rung], float32(min(max(served, leastServed), 1)))
		}
	}
	return l
}

// missWeight gives what a miss of a rung's chunk costs on a journey.
func (l links) missWeight(stops []int32, slack float64, rung uint8) float64 {
	var mean supply
	stops = stops[max(len(stops)-relayStops, 0):]
	for _, ap := range stops {
		mean.relay += l.supplies[ap].relay / float64(len(stops))
		mean.radio += l.supplies[ap].radio / float64(len(stops))
	}
	relay := mean.relay * math.Exp2(float64(rung)) * slack / (slack + relayS) / enoughRelay
	dear := relayedWeight + (1-relayedWeight)/(1+relay*relay*relay*relay)
	if rung > 0 {
		dear = max(dear, min(jamRelay/mean.relay, mostJamWeight))
	}
	cost := l.use(mean, rung) * dear
	if rung == placement.Rungs-1 && l.byUse {
		busy := min(max(1/mean.relay-1, 0), 1) // from where a tablet's share of the backhauls is below its bitrate
		cost += busy * busyFloor
	}
	return cost * fullWeight * (1 + urgency*urgentS/(urgentS+slack))
}

func (l links) use(s supply, rung uint8) float64 {
	if !l.byUse {
		return 1
	}
	return s.uses()[rung]
}

// journeys is a band's sample, weighted by what a miss costs on each.
type journeys struct {
	*journey.Sample
	weights []uint16
	served  []float32
	// gains and floors give, for each access point, the weight that passes it, and what it is
	// still worth when others cover all of that.
	gains  []int32
	floors []float32
	// scale is the level of the weight of all journeys together.
	scale float32
}

// journeys draws and weighs a band's sample for planning.
func (m *model) journeys(b band, depth int) *journeys {
	sample, l, aps := m.sample(b, planningSeed, depth), m.links(), len(m.in.APs)
	w := &journeys{Sample: sample, weights: make([]uint16, sample.Len()), served: l.served[b.rung], gains: make([]int32, aps), floors: make([]float32, aps)}
	for j := range int32(sample.Len()) {
		w.weights[j] = uint16(l.missWeight(sample.Stops(j), float64(max(sample.Slack[j], 0)), b.rung))
		for _, ap := range sample.Stops(j) {
			w.gains[ap] += int32(w.weights[j])
		}
	}
	for ap, gain := range w.gains {
		w.floors[ap] = fullWeight*unseen*float32(l.use(l.supplies[ap], b.rung)) + redundancy*float32(gain)
	}
	w.scale = toLevels(float32(fullWeight * float64(max(sample.Len(), 1)) * cmp.Or(m.demand.ladders.mean[b.rung], 1)))
	return w
}

// cover is how much of each journey's weight the holders of a lane have left so far, and how much
// of that passes each access point.
type cover struct {
	left  []uint16
	gains []int32
}

func (c *cover) reset(w *journeys) {
	c.left, c.gains = append(c.left[:0], w.weights...), append(c.gains[:0], w.gains...)
}

// add counts one more holder. A crowded one covers the journeys past it only in part.
func (c *cover) add(w *journeys, ap int32) {
	gains, served := c.gains, w.served[ap]
	for _, j := range w.Passing(ap) {
		left := c.left[j]
		if left == 0 {
			continue
		}
		covered := uint16(float32(left) * served)
		if left-covered < leastWeight {
			covered = left
		}
		c.left[j] -= covered
		for _, other := range w.Stops(j) {
			gains[other] -= int32(covered)
		}
	}
}
