package placement

import (
	"bufio"
	"io"

	"github.com/fxamacker/cbor/v2"
)

// readBytes takes in a usual page with one call to the disk.
const readBytes = 16 << 10

// A cursor reads the CBOR of a table file item by item, and can step into an array, which the
// library can only take whole. After its first error it does nothing.
type cursor struct {
	stored  *io.SectionReader
	start   int64
	buffer  *bufio.Reader
	decoder *cbor.Decoder
	skipped cbor.RawMessage
	err     error
}

func (f *TableFile) cursor(at int64) *cursor {
	c := &cursor{stored: f.stored, buffer: bufio.NewReaderSize(nil, readBytes)}
	c.seek(at)
	return c
}

func (c *cursor) seek(at int64) {
	c.start = at
	c.buffer.Reset(io.NewSectionReader(c.stored, at, max(c.stored.Size()-at, 0)))
	c.decoder = cbor.NewDecoder(c.buffer)
}

func (c *cursor) offset() int64 { return c.start + int64(c.decoder.NumBytesRead()) }

func (c *cursor) decode(v any) {
	if c.err == nil {
		c.err = c.decoder.Decode(v)
	}
}

func (c *cursor) skip() { c.decode(&c.skipped) }

// read takes plain bytes.
func (c *cursor) read(into []byte) {
	if c.err == nil && len(into) > 0 {
		_, c.err = c.stored.ReadAt(into, c.offset())
		c.seek(c.offset() + int64(len(into)))
	}
}

func (c *cursor) expect(sound bool) {
	if c.err == nil && !sound {
		c.err = errDamaged
	}
}

// length steps into an array or a byte string. It is the reverse of arrayHead, and gives 0 for nil.
func (c *cursor) length() int {
	const null, lowBits = 0xf6, 0x1f
	at := c.offset()
	head := make([]byte, 9) // the longest
	n, _ := c.stored.ReadAt(head, at)
	if head[0] == null {
		head[0] = 0
	}
	head[0] &= lowBits
	var length int32
	rest, err := cbor.UnmarshalFirst(head[:n], &length)
	c.expect(err == nil)
	c.seek(at + int64(n-len(rest)))
	return int(length)
}
