package fetch

// A choice is a chunk that may be asked for, and what it is worth.
type choice struct {
	index int32
	worth float32
}

// choices are kept in order of index. A contact uses few of them, so they are never sorted.
type choices []choice

// pop removes the choice that is worth most, the earliest among equals.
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
