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

func (t *Table) write(w io.Writer) {
	out := newTableWriter(w, t.head())
	for i := range t.entries {
		out.add(&t.entries[i])
	}
	out.finish()
}

// tableHead is all of a table but its entries.
type tableHead struct {
	_      struct{} `cbor:",toarray"`
	Format byte
	Layers [][]Band
	// Rungs has one for each band.
	Rungs  []uint8
	Tracks int
	// NilEntries is stored otherwise than an empty list.
	NilEntries bool
}

func (t *Table) head() tableHead {
	head := tableHead{Format: t.version(), Layers: t.layers, Tracks: len(t.entries), NilEntries: t.entries == nil}
	for _, b := range slices.Concat(t.layers...) {
		head.Rungs = append(head.Rungs, b.Rung)
	}
	return head
}

// tableWriter writes the stored type of a table's version, entry by entry, so that it needs no copy of
// the whole. Such plain data always encodes, and a writer that can fail must keep its own error.
type tableWriter struct {
	encoder *cbor.Encoder
	format  byte
	rungs   []uint8
	roots   []chunk.TrackID
}

func newTableWriter(w io.Writer, head tableHead) *tableWriter {
	_, _ = w.Write(append([]byte(tableFormat), head.Format))
	for range head.Format { // Each version is a pair, which begins with the version before it.
		_, _ = w.Write(arrayHead(2))
	}
	encoder := cbor.NewEncoder(w)
	_ = encoder.Encode(head.Layers)
	if head.NilEntries {
		_ = encoder.Encode(nil)
	} else {
		_, _ = w.Write(arrayHead(head.Tracks))
	}
	return &tableWriter{encoder: encoder, format: head.Format, rungs: head.Rungs}
}

func (w *tableWriter) add(e *Entry) {
	_ = w.encoder.Encode(e)
	w.rungs = append(w.rungs, rungOf(e.Spans), rungOf(e.Next))
	if w.format >= RootsVersion {
		w.roots = append(w.roots, e.Root)
	}
}

func (w *tableWriter) finish() {
	if w.format >= RungsVersion {
		_ = w.encoder.Encode(w.rungs)
	}
	if w.format >= RootsVersion {
		_ = w.encoder.Encode(w.roots)
	}
}

// arrayHead begins a CBOR array. It is the length as a number, under another major type.
func arrayHead(length int) []byte {
	const majorTypeArray = 4 << 5
	head, _ := cbor.Marshal(uint(length)) // A number always encodes.
	head[0] |= majorTypeArray
	return head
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
