package placement

import (
	"encoding/binary"

	"github.com/klauspost/compress/zstd"
)

// A column has numbers of one kind. Such numbers compress far better together than mixed with others.
type column struct {
	data []byte
	// overrun says that more was read than it has. It then gives zeros.
	overrun bool
}

func (c *column) put(n uint64)      { c.data = binary.AppendUvarint(c.data, n) }
func (c *column) putSigned(n int64) { c.data = binary.AppendVarint(c.data, n) }
func (c *column) putByte(b byte)    { c.data = append(c.data, b) }

func (c *column) next() uint64 {
	n, size := binary.Uvarint(c.data)
	c.advance(size)
	return n
}

func (c *column) nextSigned() int64 {
	n, size := binary.Varint(c.data)
	c.advance(size)
	return n
}

func (c *column) nextByte() (b byte) {
	if len(c.data) > 0 {
		b = c.data[0]
	}
	c.advance(min(len(c.data), 1))
	return b
}

func (c *column) advance(size int) {
	c.overrun = c.overrun || size <= 0
	c.data = c.data[max(size, 0):]
}

// maxColumnBytes bounds the memory that a damaged column can claim.
const maxColumnBytes = 4 << 20

// A packer compresses columns, each by itself.
type packer struct{ encoder *zstd.Encoder }

func newPacker() packer {
	// The options are valid, and what is pieced together is checked by its digest.
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false), zstd.WithEncoderLevel(zstd.SpeedBetterCompression))
	return packer{encoder}
}

// pack empties the columns.
func (p packer) pack(columns []*column) (packed [][]byte) {
	for _, c := range columns {
		var one []byte
		if len(c.data) > 0 {
			one = p.encoder.EncodeAll(c.data, nil)
		}
		packed = append(packed, one)
		c.data = c.data[:0]
	}
	return packed
}

type unpacker struct{ decoder *zstd.Decoder }

func newUnpacker() unpacker {
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxColumnBytes)) // The options are valid.
	return unpacker{decoder}
}

func (u unpacker) unpack(packed [][]byte, into []*column) (err error) {
	if len(packed) != len(into) {
		return errDamaged
	}
	for i, c := range into {
		c.data, err = u.decoder.DecodeAll(packed[i], nil)
		if err != nil {
			return err
		}
	}
	return nil
}
