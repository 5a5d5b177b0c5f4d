package placement

import (
	"bytes"
	"compress/flate"
	"crypto/sha256"
	"fmt"
	"io"

	"github.com/fxamacker/cbor/v2"
)

// A lean table is for an access point, which holds two tables during a release and has little memory.
// Its entries lack Next, which only the planner reads. It keeps its stored form instead, deflated.

type leanEntry Entry

// UnmarshalCBOR drops Next at once, so that no more than one is ever in memory.
func (e *leanEntry) UnmarshalCBOR(data []byte) error {
	err := cbor.Unmarshal(data, (*Entry)(e))
	e.Next = nil
	return err
}

// DecodeLeanTable reads what Table.Encode wrote, and keeps no part of data.
func DecodeLeanTable(data []byte) (*Table, error) { return leanTable(data, deflate(data)) }

// InflateTable reads what Table.Deflated gave, which it takes over, and gives a lean table.
func InflateTable(deflated []byte) (*Table, error) {
	data, err := inflate(deflated)
	if err != nil {
		return nil, fmt.Errorf("track table: %w", err)
	}
	return leanTable(data, deflated)
}

func leanTable(data, deflated []byte) (*Table, error) {
	t, err := readTable[leanEntry](data)
	if err != nil {
		return nil, fmt.Errorf("track table: %w", err)
	}
	t.deflated = deflated
	t.name(sha256.Sum256(data))
	return t, nil
}

// Deflated gives the stored form compressed, which a lean table has at hand. The caller must not change it.
func (t *Table) Deflated() []byte {
	if t.deflated != nil {
		return t.deflated
	}
	return deflate(t.Encode())
}

func deflate(data []byte) []byte {
	const level = 4 // It gives 30% less than the quickest, in nearly the same time.
	var deflated bytes.Buffer
	w, _ := flate.NewWriter(&deflated, level) // The level is valid, and a buffer takes all.
	_, _ = w.Write(data)
	_ = w.Close()
	return bytes.Clone(deflated.Bytes())
}

func inflate(deflated []byte) ([]byte, error) {
	return io.ReadAll(flate.NewReader(bytes.NewReader(deflated)))
}
