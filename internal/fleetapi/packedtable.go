package fleetapi

import (
	"bytes"
	"errors"
	"io"

	"github.com/klauspost/compress/zstd"

	"velmora.example/roadside.git/internal/placement"
	"velmora.example/roadside.git/internal/wire"
)

// tableWindow is about the memory that unpacking a table takes. The usual one is 8 MB.
const tableWindow = 256 << 10

// PackTable gives a track table's encoding in the format of Pack, for UnpackTable.
func PackTable(table *placement.Table) []byte {
	body, _ := wire.CBOR.Marshal(table.Encode())                                                        // Bytes always encode.
	encoder, _ := zstd.NewWriter(nil, zstd.WithWindowSize(tableWindow), zstd.WithEncoderConcurrency(1)) // The options are valid.
	return encoder.EncodeAll(body, []byte{packFormat})
}

// UnpackTable writes a packed table's encoding to w, and never has the whole of it in memory.
func UnpackTable(packed []byte, w io.Writer) (size int64, err error) {
	const byteString, lowBits, shortest = 2 << 5, 0x1f, 24
	err = checkPacked(packed)
	if err != nil {
		return 0, err
	}
	decoder, err := zstd.NewReader(bytes.NewReader(packed[1:]), zstd.WithDecoderMaxMemory(MaxCityBytes), zstd.WithDecoderConcurrency(1))
	if err != nil {
		return 0, err
	}
	defer decoder.Close()
	var head [1]byte
	_, err = io.ReadFull(decoder, head[:])
	if err != nil || head[0]&^lowBits != byteString {
		return 0, errors.Join(errors.New("the origin sent something else for a track table"), err)
	}
	if length := head[0] & lowBits; length >= shortest { // From here on, the length follows in 1, 2, 4 or 8 bytes.
		_, _ = io.CopyN(io.Discard, decoder, 1<<(length-shortest)) // If this fails, so does the copy.
	}
	return io.Copy(w, io.LimitReader(decoder, MaxCityBytes))
}
