package experience

import "maps"

// Each name is a row of the history for months, so a tablet that keeps changing its own must not add them without end.
const (
	// One way may bring firstNames that are new, which is a large depot's vehicles, and then nameRate in a second.
	firstNames, nameRate = 1024, 1.0 / 60
	// A name is new again after nameMemory seconds. Those are looked for every forgetEvery.
	nameMemory, forgetEvery = 24 * 3600, 3600
)

// names has those of vehicles and lines, and how many more each Report's From may bring.
type names struct {
	heardAt  map[string]float64
	ways     map[string]nameCredit
	refused  map[string]float64
	forgotAt float64
}

type nameCredit struct{ left, at float64 }

func newNames() names {
	return names{heardAt: map[string]float64{}, ways: map[string]nameCredit{}, refused: map[string]float64{}}
}

// admit gives the name, or none if it is one too many.
func (n *names) admit(now float64, name, way string) string {
	if name == "" || way == "" {
		return name
	}
	if _, isKnown := n.heardAt[name]; !isKnown {
		left := float64(firstNames)
		if c, isUsed := n.ways[way]; isUsed {
			left = min(c.left+max(now-c.at, 0)*nameRate, left)
		}
		if left < 1 {
			n.refused[way] = now
		}
		if left < 1 || len(n.heardAt) >= mostVehicles+mostLines {
			return ""
		}
		n.ways[way] = nameCredit{left - 1, now}
	}
	n.heardAt[name] = now
	return name
}

// review gives the ways that have lately brought too many.
func (n *names) review(now float64) (excessive []Source) {
	if now >= n.forgotAt+forgetEvery {
		n.forgotAt = now
		maps.DeleteFunc(n.heardAt, func(_ string, at float64) bool { return now > at+nameMemory })
		maps.DeleteFunc(n.ways, func(_ string, c nameCredit) bool { return now > c.at+firstNames/nameRate })
	}
	maps.DeleteFunc(n.refused, func(_ string, at float64) bool { return now > at+WindowSeconds })
	for way := range n.refused {
		excessive = append(excessive, Source{From: way})
	}
	return excessive
}
