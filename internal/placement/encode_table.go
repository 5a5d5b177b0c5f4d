package placement

import (
	"fmt"
	"slices"
)

type storedTable struct {
	_       struct{} `cbor:",toarray"`
	Layers  [][]Band
	Entries []Entry
}

// storedLadders is version 2. Rungs has one for each band of each layer, and then two for each
// entry: those of its Spans and its Next.
type storedLadders struct {
	_     struct{} `cbor:",toarray"`
	Table storedTable
	Rungs []uint8
}

// Encode gives the table's stored form, whose SHA-256 is its digest.
func (t *Table) Encode() []byte {
	stored := storedLadders{Table: storedTable{Layers: t.layers, Entries: t.entries}}
	if !t.HasRungs() {
		return marshal(tableFormat, stored.Table)
	}
	for _, b := range slices.Concat(t.layers...) {
		stored.Rungs = append(stored.Rungs, b.Rung)
	}
	for _, e := range t.entries {
		stored.Rungs = append(stored.Rungs, rungOf(e.Spans), rungOf(e.Next))
	}
	encoded := marshal(tableFormat, stored)
	encoded[len(tableFormat)] = TableVersion
	return encoded
}

// DecodeTable reads what Table.Encode wrote.
func DecodeTable(data []byte) (*Table, error) {
	stored, err := readTable(data)
	if err != nil {
		return nil, fmt.Errorf("track table: %w", err)
	}
	t, err := NewTable(stored.Layers, stored.Entries)
	if err != nil {
		return nil, fmt.Errorf("track table: %w", err)
	}
	return t, nil
}

func readTable(data []byte) (*storedTable, error) {
	var stored storedLadders
	table := &stored.Table
	if len(data) <= len(tableFormat) || data[len(tableFormat)] != TableVersion {
		return table, unmarshal(data, tableFormat, table)
	}
	err := unmarshal(data, tableFormat, &stored)
	if err != nil {
		return nil, err
	}
	rungs := stored.Rungs
	if len(rungs) != len(slices.Concat(table.Layers...))+2*len(table.Entries) {
		return nil, errDamaged
	}
	for _, bands := range table.Layers {
		for i := range bands {
			bands[i].Rung, rungs = rungs[0], rungs[1:]
		}
	}
	for _, e := range table.Entries {
		for _, spans := range [][]Span{e.Spans, e.Next} {
			for i := range spans {
				spans[i].Rung = rungs[0]
			}
			rungs = rungs[1:]
		}
	}
	return table, nil
}
