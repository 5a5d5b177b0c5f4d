package flow

import (
	"cmp"
	"slices"

	"velmora.example/roadside.git/internal/scenario"
)

// LongestHop is the time after which the next contact counts as the start of another trip.
const LongestHop = 600

// Build counts the turns in measured trips, among the given number of access points.
func Build(aps int, vehicles []scenario.Vehicle) *Model {
	at := make([][]Turn, aps)
	var stay, hop, count float64
	for _, v := range vehicles {
		from := None
		for i := 0; i+1 < len(v.Contacts); i++ {
			c, next := v.Contacts[i], v.Contacts[i+1]
			seen := Turn{From: from, To: next.AP, Stay: c.Leave - c.Enter, Hop: max(next.Enter, c.Leave) - c.Enter}
			if from = c.AP; seen.Hop > LongestHop {
				from = None
				continue
			}
			at[c.AP] = tally(at[c.AP], seen)
			stay, hop, count = stay+float64(seen.Stay), hop+float64(seen.Hop), count+1
		}
	}
	m := &Model{Format: modelFormat, First: make([]int32, 1, aps+1), Runs: countRuns(aps, vehicles)}
	if count > 0 {
		m.Stay, m.Hop = float32(stay/count), float32(hop/count)
	}
	for _, turns := range at {
		slices.SortFunc(turns, func(a, b Turn) int { return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To)) })
		m.Turns = append(m.Turns, turns...)
		m.First = append(m.First, int32(len(m.Turns)))
	}
	return m
}

func tally(turns []Turn, seen Turn) []Turn {
	i := slices.IndexFunc(turns, func(t Turn) bool { return t.From == seen.From && t.To == seen.To })
	if i < 0 {
		seen.Count = 1
		return append(turns, seen)
	}
	t := &turns[i]
	t.Count++
	t.Stay += (seen.Stay - t.Stay) / float32(t.Count)
	t.Hop = max(t.Stay, t.Hop+(seen.Hop-t.Hop)/float32(t.Count))
	return turns
}
