package placement

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"velmora.example/roadside.git/internal/media/chunk"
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

// storedRoots is version 3. Roots has one for each entry.
type storedRoots struct {
	_       struct{} `cbor:",toarray"`
	Ladders storedLadders
	Roots   []chunk.TrackID
}

func (t *Table) version() byte {
	switch {
	case slices.ContainsFunc(t.entries, func(e Entry) bool { return e.Root != 0 }):
		return RootsVersion
	case t.HasRungs():
		return RungsVersion
	}
	return version
}

// Encode gives the table's stored form, whose SHA-256 is its digest.
func (t *Table) Encode() []byte {
	var encoded bytes.Buffer
	t.write(&encoded)
	return encoded.Bytes()
}

func (t *Table) hash() Digest {
	hash := sha256.New()
	t.write(hash)
	return Digest(hash.Sum(nil))
}

// write gives w the stored type of its version, entry by entry, so that hashing needs no copy of
// the whole. Neither w nor the encoding of such plain data may fail.
func (t *Table) write(w io.Writer) {
	format := t.version()
	_, _ = w.Write(append([]byte(tableFormat), format))
	for range format { // Each version is a pair, which begins with the version before it.
		_, _ = w.Write(arrayHead(2))
	}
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
	if format >= RungsVersion {
		_ = encoder.Encode(t.rungs())
	}
	if format >= RootsVersion {
		_ = encoder.Encode(t.roots())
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

func (t *Table) roots() (roots []chunk.TrackID) {
	for _, e := range t.entries {
		roots = append(roots, e.Root)
	}
	return roots
}

// DecodeTable reads what Table.Encode wrote.
func DecodeTable(data []byte) (*Table, error) {
	t, err := readTable(data)
	if err != nil {
		return nil, fmt.Errorf("track table: %w", err)
	}
	t.name(t.hash())
	return t, nil
}

// readTable gives a table that has yet to be named.
func readTable(data []byte) (*Table, error) {
	var whole storedRoots
	stored := &whole.Ladders
	format := byte(version)
	if len(data) > len(tableFormat) {
		format = data[len(tableFormat)]
	}
	var into any = &stored.Table
	switch format {
	case RungsVersion:
		into = stored
	case RootsVersion:
		into = &whole
	}
	err := unmarshal(data, tableFormat, into)
	if err != nil {
		return nil, err
	}
	entries := stored.Table.Entries
	if format >= RungsVersion && !setRungs(stored.Table.Layers, entries, stored.Rungs) {
		return nil, errDamaged
	}
	if format >= RootsVersion && len(whole.Roots) != len(entries) {
		return nil, errDamaged
	}
	for i, root := range whole.Roots {
		entries[i].Root = root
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
