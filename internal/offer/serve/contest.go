package serve

import "velmora.example/roadside.git/internal/model/flow"

// contestMemory is the seconds over which a contest is averaged. With more, a jam's price lags and then overshoots.
const contestMemory = 20.0

// A contest measures what each level of bid gets of one link.
type contest struct {
	// now holds since the last Step, and mean is its average over time.
	now, mean struct {
		// served is the share of the link that goes to each level, and bidders the tablets whose best bid is there.
		served, bidders [flow.Levels]float32
	}
}

func (c *contest) clear() {
	clear(c.now.served[:])
	clear(c.now.bidders[:])
}

func (c *contest) advance(weight float32) {
	for k := range flow.Levels {
		c.mean.served[k] += weight * (c.now.served[k] - c.mean.served[k])
		c.mean.bidders[k] += weight * (c.now.bidders[k] - c.mean.bidders[k])
	}
}

// servedFrom gives the share of the link that has gone to a level or a higher one.
func (c *contest) servedFrom(level int) (share float32) {
	for _, served := range c.mean.served[level:] {
		share += served
	}
	return share
}

// taken gives, for each level, the share of the link that one more tablet there would not get. It gets what
// higher levels leave, in equal parts with the others at its own.
func (c *contest) taken() (taken [flow.Levels]float32) {
	for k := range taken {
		left := max(1-c.servedFrom(k+1), 0)
		taken[k] = 1 - left/(1+c.mean.bidders[k])
	}
	return taken
}

// countBidders counts each tablet that waits for a link once, at its best bid.
func (s *Scheduler) countBidders() {
	for _, j := range s.jobs {
		j.guest.radioBid, j.guest.backhaulBid = 0, 0
	}
	for _, j := range s.jobs {
		if j.pull == nil {
			j.guest.radioBid = max(j.guest.radioBid, j.worth)
		} else {
			j.guest.backhaulBid = max(j.guest.backhaulBid, j.worth)
		}
	}
	for _, j := range s.jobs {
		g := j.guest
		if g.radioBid > 0 {
			s.meter.radios.now.bidders[flow.Level(g.radioBid)]++
		}
		if g.backhaulBid > 0 {
			s.meter.backhauls.now.bidders[flow.Level(g.backhaulBid)]++
		}
		g.radioBid, g.backhaulBid = 0, 0
	}
}
