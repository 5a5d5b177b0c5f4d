package fleetapi

import (
	"bytes"
	"errors"
	"io"

	"github.com/klauspost/compress/zstd"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/model/placement"
)

// tableWindow is about the memory that unpacking a table takes. The usual one is 8 MB.
const tableWindow = 256 << 10

// A PackedTable is what PackTable or placement.Table.PatchFrom gives, as a field of a frame.
type PackedTable []byte

// UnmarshalCBOR keeps the frame's own bytes, which ReadFrame never uses again. A copy would be
// a sixth of an access point's memory, with a large catalogue.
func (t *PackedTable) UnmarshalCBOR(item []byte) error {
	size, ok := byteStringHead(item[0])
	if !ok {
		return errNoTable
	}
	*t = item[size:]
	return nil
}

var errNoTable = errors.New("the origin sent something else for a track table")

// byteStringHead gives the size of the head of a CBOR byte string, by its first byte.
func byteStringHead(first byte) (size int, ok bool) {
	const byteString, lowBits, shortest, longest = 2 << 5, 0x1f, 24, 27
	length := first & lowBits
	switch {
	case first&^lowBits != byteString || length > longest:
		return 0, false
	case length >= shortest: // From here on, the length follows in 1, 2, 4 or 8 bytes.
		return 1 + 1<<(length-shortest), true
	}
	return 1, true
}

// PackTable gives a track table's encoding in the format of Pack, for UnpackTable.
func PackTable(table *placement.Table) []byte {
	body, _ := wire.CBOR.Marshal(table.Encode())                                                        // Bytes always encode.
	encoder, _ := zstd.NewWriter(nil, zstd.WithWindowSize(tableWindow), zstd.WithEncoderConcurrency(1)) // The options are valid.
	return encoder.EncodeAll(body, []byte{packFormat})
}

// UnpackTable writes a packed table's encoding to w, and never has the whole of it in memory.
// Find gives the table that a patch builds on, or nil.
func UnpackTable(packed []byte, find func(placement.Digest) *placement.TableFile, w io.Writer) error {
	if placement.IsTablePatch(packed) {
		return placement.ApplyTablePatch(packed, find, w)
	}
	err := checkPacked(packed)
	if err != nil {
		return err
	}
	decoder, err := zstd.NewReader(bytes.NewReader(packed[1:]), zstd.WithDecoderMaxMemory(MaxCityBytes), zstd.WithDecoderConcurrency(1))
	if err != nil {
		return err
	}
	defer decoder.Close()
	var head [1]byte
	_, err = io.ReadFull(decoder, head[:])
	headSize, ok := byteStringHead(head[0])
	if err != nil || !ok {
		return errors.Join(errNoTable, err)
	}
	_, _ = io.CopyN(io.Discard, decoder, int64(headSize-1)) // If this fails, so does the copy.
	_, err = io.Copy(w, io.LimitReader(decoder, MaxCityBytes))
	return err
}
