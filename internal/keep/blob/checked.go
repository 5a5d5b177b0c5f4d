package blob

import (
	"crypto/sha256"
	"errors"
	"hash/crc32"
	"io"
	"sync"

	"velmora.example/roadside.git/internal/media/title"
)

const blockBytes = 128 << 10

var blocks = sync.Pool{New: func() any { return new([blockBytes]byte) }}

// checkedObject reads an object that matched its hash a moment ago. It holds one block in memory,
// since thousands of slow backhauls may each be reading a chunk. A checksum of each block, taken
// while hashing, shows that the second reading gives the same bytes.
type checkedObject struct {
	source *io.SectionReader
	sums   []uint32
	buffer *[blockBytes]byte
	block  []byte // the part of buffer that holds block number loaded
	loaded int64
}

// check hashes the source, and returns a reader that closes file.
func check(source *io.SectionReader, file io.Closer, want title.Hash) (io.ReadSeekCloser, error) {
	object := &checkedObject{source: source, buffer: blocks.Get().(*[blockBytes]byte)}
	reader := &checkedReader{SectionReader: io.NewSectionReader(object, 0, source.Size()), object: object, file: file}
	hash := sha256.New()
	for n := int64(0); n*blockBytes < source.Size(); n++ {
		sum, err := object.load(n)
		if err != nil {
			return nil, errors.Join(title.ErrWrongBytes, err, reader.Close())
		}
		hash.Write(object.block)
		object.sums = append(object.sums, sum)
	}
	if title.Hash(hash.Sum(nil)) != want {
		return nil, errors.Join(title.ErrWrongBytes, reader.Close())
	}
	return reader, nil
}

func (o *checkedObject) load(n int64) (uint32, error) {
	o.block, o.loaded = o.buffer[:min(blockBytes, o.source.Size()-n*blockBytes)], n
	_, err := o.source.ReadAt(o.block, n*blockBytes)
	return crc32.Checksum(o.block, castagnoli), err
}

// ReadAt is called only within the object's bounds.
func (o *checkedObject) ReadAt(p []byte, offset int64) (int, error) {
	done := 0
	for done < len(p) {
		at := offset + int64(done)
		if n := at / blockBytes; n != o.loaded {
			if sum, err := o.load(n); err != nil || sum != o.sums[n] {
				o.loaded = -1
				return done, errors.Join(title.ErrWrongBytes, err)
			}
		}
		done += copy(p[done:], o.block[at%blockBytes:])
	}
	return done, nil
}

type checkedReader struct {
	*io.SectionReader
	object *checkedObject
	file   io.Closer
}

func (r *checkedReader) Close() error {
	if buffer := r.object.buffer; buffer != nil {
		r.object.buffer, r.object.block = nil, nil
		blocks.Put(buffer)
	}
	return r.file.Close()
}
