package fetch

// A Policy says what a view should fetch. It keeps no state, so all views may share one.
type Policy interface {
	// Guided reports whether it looks at the road ahead. One that doesn't is asked again for each chunk played.
	Guided() bool
	// Plan is called while an access point is in range. It finds the plan's rungs as it left them, and
	// its choices empty.
	Plan(now float64, s *Situation, p *Plan)
}

// A Plan is what a view means to fetch.
type Plan struct {
	// Rungs has the rung for each chunk.
	Rungs []uint8
	// Takes are chunks on offer, and Relays chunks to be pulled.
	Takes, Relays Choices
	// Early are chunks to fetch over cellular before they are due, soonest first.
	Early []Part
	// A chunk that is due within LeaveWithin seconds is not relayed, but left to cellular.
	LeaveWithin float64
	// RescueBid is the least bid for a chunk that is due soon, and not yet late.
	RescueBid float64
}

// Part gives a chunk in its planned rung.
func (p *Plan) Part(i int32) Part { return Part{i, int(p.Rungs[i])} }

func (p *Plan) clearChoices() {
	p.Takes, p.Relays = p.Takes[:0], p.Relays[:0]
	p.Early = p.Early[:0]
}

// A choice is a chunk that may be asked for, and the bid for its bytes.
type choice struct {
	index int32
	rung  uint8
	bid   float32
}

func (c choice) part() Part { return Part{c.index, int(c.rung)} }

// Choices are chunks that may be asked for. A contact uses few, so they are never sorted.
type Choices []choice

// Add lists a chunk with a bid, as bidding.Request.Worth.
func (c *Choices) Add(p Part, bid float64) {
	*c = append(*c, choice{p.Index, uint8(p.Rung), float32(bid)})
}

// best gives the place of the highest bid, the first among equals.
func (c Choices) best() (best int) {
	var most float32
	for i := range c {
		if c[i].bid > most {
			best, most = i, c[i].bid
		}
	}
	return best
}

func (c *Choices) remove(at int) choice {
	removed := (*c)[at]
	*c = append((*c)[:at], (*c)[at+1:]...)
	return removed
}
