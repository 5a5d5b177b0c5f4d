package placement

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"

	"github.com/fxamacker/cbor/v2"
)

type storedTable[E any] struct {
	_       struct{} `cbor:",toarray"`
	Layers  [][]Band
	Entries []E
}

// storedLadders is version 2. Rungs has one for each band of each layer, and then two for each
// entry: those of its Spans and its Next.
type storedLadders[E any] struct {
	_     struct{} `cbor:",toarray"`
	Table storedTable[E]
	Rungs []uint8
}

// Encode gives the table's stored form, whose SHA-256 is its digest.
func (t *Table) Encode() []byte {
	if t.deflated != nil {
		encoded, _ := inflate(t.deflated) // This program deflated it, or has inflated it before.
		return encoded
	}
	var encoded bytes.Buffer
	t.write(&encoded)
	return encoded.Bytes()
}

func (t *Table) hash() Digest {
	hash := sha256.New()
	t.write(hash)
	return Digest(hash.Sum(nil))
}

// write gives w a storedTable or a storedLadders, entry by entry, so that hashing needs no copy of
// the whole. Neither w nor the encoding of such plain data may fail.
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

// DecodeTable reads what Table.Encode wrote.
func DecodeTable(data []byte) (*Table, error) {
	t, err := readTable[Entry](data)
	if err != nil {
		return nil, fmt.Errorf("track table: %w", err)
	}
	t.name(t.hash())
	return t, nil
}

// readTable gives a table that has yet to be named.
func readTable[E Entry | leanEntry](data []byte) (*Table, error) {
	var stored storedLadders[E]
	hasRungs := len(data) > len(tableFormat) && data[len(tableFormat)] == TableVersion
	var into any = &stored.Table
	if hasRungs {
		into = &stored
	}
	err := unmarshal(data, tableFormat, into)
	if err != nil {
		return nil, err
	}
	var entries []Entry
	if stored.Table.Entries != nil { // Nil and empty have different digests.
		entries = make([]Entry, len(stored.Table.Entries))
	}
	for i, e := range stored.Table.Entries {
		entries[i] = Entry(e)
	}
	if hasRungs && !setRungs(stored.Table.Layers, entries, stored.Rungs) {
		return nil, errDamaged
	}
	return checkedTable(stored.Table.Layers, entries)
}

// setRungs reports whether there are as many rungs as the table needs.
func setRungs(layers [][]Band, entries []Entry, rungs []uint8) bool {
	if len(rungs) != len(slices.Concat(layers...))+2*len(entries) {
		return false
	}
	for _, bands := range layers {
		for i := range bands {
			bands[i].Rung, rungs = rungs[0], rungs[1:]
		}
	}
	for _, e := range entries {
		for _, spans := range [][]Span{e.Spans, e.Next} {
			for i := range spans {
				spans[i].Rung = rungs[0]
			}
			rungs = rungs[1:]
		}
	}
	return true
}
