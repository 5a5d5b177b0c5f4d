package plan

import (
	"math"
	"slices"

	"velmora.example/roadside.git/internal/model/placement"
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
	stays := slices.Repeat([]float64{1}, len(c.in.APs))
	if l.byUse { // A crowd of brief stays is more tablets, and each wants as many copies.
		stays = c.in.relativeStays()
	}
	for n, ap := range c.in.APs {
		s, crowd := ladders.supplyAt(c.in, ap), ladders.crowdAt(ap)
		l.supplies = append(l.supplies, s)
		for rung := range l.served {
			served := easyRadio * stays[n] * s.radio * (1 + crowd) / max(crowd, 1e-9) * math.Exp2(float64(rung))
			l.served[rung] = append(l.served[rung], float32(min(max(served, l.costs().leastServed), 1)))
		}
	}
	l.allowForJams()
	return l
}

func (l links) costs() missCosts {
	if l.byUse {
		return ladderCosts
	}
	return oneRungCosts
}

// alike gives how far full radios pass over the same views. A floor outbids all else, and a catalogue without ladders was not tried.
func (l links) alike(rung uint8) float64 {
	if l.byUse && rung == 0 {
		return radiosAlike
	}
	return 0
}

// missWeight gives what a miss of a rung's chunk costs on a journey.
func (l links) missWeight(stops []int32, slack float64, rung uint8) float64 {
	var mean supply
	stops = stops[max(len(stops)-relayStops, 0):]
	for _, ap := range stops {
		mean.relay += l.supplies[ap].relay / float64(len(stops))
		mean.radio += l.supplies[ap].radio / float64(len(stops))
	}
	costs := l.costs()
	relay := mean.relay * math.Exp2(float64(rung)) * slack / (slack + relayS) / costs.enoughRelay
	dear := costs.relayedWeight + (1-costs.relayedWeight)/(1+relay*relay*relay*relay)
	if rung > 0 {
		dear = max(dear, min(jamRelay/mean.relay, mostJamWeight))
	}
	cost := l.use(mean, rung) * dear
	if rung == placement.Rungs-1 && l.byUse {
		busy := min(max(1/mean.relay-1, 0), 1) // from where a tablet's share of the backhauls is below its bitrate
		cost += busy*busyFloor + l.jamWeight(stops)
	}
	return cost * fullWeight * (1 + urgency*urgentS/(urgentS+slack))
}

func (l links) use(s supply, rung uint8) float64 {
	if !l.byUse {
		return 1
	}
	return s.uses()[rung]
}
