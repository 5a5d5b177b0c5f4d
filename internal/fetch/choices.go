package fetch

// A choice is a chunk that may be asked for, and what each of its bytes is worth.
type choice struct {
	index int32
	rung  uint8
	worth float32
}

func newChoice(p Part, worth float64) choice { return choice{p.Index, uint8(p.Rung), float32(worth)} }

func (c choice) part() Part { return Part{c.index, int(c.rung)} }

// A contact uses few of its choices, so they are never sorted.
type choices []choice

// pop removes the choice that is worth most, the first among equals.
func (c *choices) pop() choice {
	all, best := *c, 0
	for i := range all {
		if all[i].worth > all[best].worth {
			best = i
		}
	}
	chosen := all[best]
	*c = append(all[:best], all[best+1:]...)
	return chosen
}
