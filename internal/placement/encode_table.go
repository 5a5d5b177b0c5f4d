package placement

import (
	"bytes"
	"compress/flate"
	"fmt"
	"io"
	"slices"

	"github.com/fxamacker/cbor/v2"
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
	var encoded bytes.Buffer
	t.write(&encoded)
	return encoded.Bytes()
}

// write gives w a storedTable or a storedLadders. It goes entry by entry, since an access point has no
// memory to spare for the whole. Neither w nor the encoding of such plain data may fail.
func (t *Table) write(w io.Writer) {
	head := header(tableFormat)
	if t.HasRungs() {
		head[len(tableFormat)] = TableVersion
		head = append(head, arrayHead(2)...)
	}
	_, _ = w.Write(append(head, arrayHead(2)...))
	encoder := cbor.NewEncoder(w)
	_ = encoder.Encode(t.layers)
	if len(t.entries) == 0 {
		_ = encoder.Encode(t.entries) // Nil and empty differ.
	} else {
		_, _ = w.Write(arrayHead(len(t.entries)))
	}
	for i := range t.entries {
		_ = encoder.Encode(&t.entries[i])
	}
	if t.HasRungs() {
		_ = encoder.Encode(t.rungs())
	}
}

// arrayHead begins a CBOR array. It is the length as a number, under another major type.
func arrayHead(length int) []byte {
	const majorTypeArray = 4 << 5
	head, _ := cbor.Marshal(uint(length)) // A number always encodes.
	head[0] |= majorTypeArray
	return head
}

func (t *Table) rungs() (rungs []uint8) {
	for _, b := range slices.Concat(t.layers...) {
		rungs = append(rungs, b.Rung)
	}
	for _, e := range t.entries {
		rungs = append(rungs, rungOf(e.Spans), rungOf(e.Next))
	}
	return rungs
}

// Deflated gives the stored form compressed. The first call takes a while, and the table keeps the
// result, which the caller must not change.
func (t *Table) Deflated() []byte {
	t.deflating.Do(t.deflate)
	return t.deflated
}

func (t *Table) deflate() {
	var deflated bytes.Buffer
	w, _ := flate.NewWriter(&deflated, flate.BestSpeed) // The level is valid.
	t.write(w)
	_ = w.Close() // A buffer takes all.
	t.deflated = bytes.Clone(deflated.Bytes())
}

// InflateTable reads what Table.Deflated gave.
func InflateTable(deflated []byte) (*Table, error) {
	encoded, err := io.ReadAll(flate.NewReader(bytes.NewReader(deflated)))
	if err != nil {
		return nil, fmt.Errorf("track table: %w", err)
	}
	return DecodeTable(encoded)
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
