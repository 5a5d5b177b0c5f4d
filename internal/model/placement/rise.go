package placement

import (
	"math"
	"slices"
)

// A release that is not yet complete says so in its table: outside a chain, an entry's Batch is how
// many levels the track has yet to rise. That changes no share, so a reader may ignore it.

const (
	// ByValue is the Batch of every track in a Risen table. Its copies are wanted in the order of their Margin.
	ByValue = math.MaxUint8
	// MostRise is the most that an entry can have yet to rise.
	MostRise = ByValue - 1
)

// Rises reports whether any track has yet to rise.
func (t *Table) Rises() bool {
	return !t.InChain() && slices.ContainsFunc(t.entries, func(e Entry) bool { return e.Batch > 0 })
}

// Risen gives a table that Rises as it will be once all its tracks have risen, had none fallen.
func (t *Table) Risen() *Table {
	entries := slices.Clone(t.entries)
	for i := range entries {
		e := &entries[i]
		if e.Batch > 0 {
			e.Spans = slices.Clone(e.Spans)
			for at, span := range e.Spans {
				e.Spans[at].Level = Level(min(int(span.Level)+int(e.Batch), math.MaxUint8))
			}
		}
		e.Batch = ByValue
	}
	risen, _ := NewTable(t.layers, entries) // t has passed the same checks
	return risen
}

// Margin gives by how many levels a copy clears its cut-off. That is its value for each byte, beside the price of its disk.
func Margin(level, cutOff Level) int { return int(level) - int(cutOff) }
