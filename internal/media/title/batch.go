package title

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"net"
)

// A batch is how objects travel together: for each, its hash, its length in 4 bytes, and its bytes.
const frameBytes = len(Hash{}) + 4

// Batch sizes.
const (
	// GoodBatchBytes spreads the cost of a sync well, without holding much memory.
	GoodBatchBytes = 16 << 20
	// MaxBatchBytes is the most that an origin node accepts.
	MaxBatchBytes = 512 << 20
	// MaxObjectBytes is the largest object that fits in a batch.
	MaxObjectBytes = MaxBatchBytes - frameBytes
)

// EncodeBatch frames objects without copying their bytes.
func EncodeBatch(objects []Object) (parts net.Buffers) {
	for _, object := range objects {
		frame := append(make([]byte, 0, frameBytes), object.Hash[:]...)
		parts = append(parts, binary.BigEndian.AppendUint32(frame, uint32(len(object.Data))), object.Data)
	}
	return parts
}

// DecodeBatch splits a batch into objects that share its memory. It does not check their hashes.
func DecodeBatch(batch []byte) ([]Object, error) {
	var objects []Object
	for len(batch) > 0 {
		if len(batch) < frameBytes {
			return nil, errors.New("the batch ends inside an object's header")
		}
		hash, size, rest := Hash(batch), binary.BigEndian.Uint32(batch[frameBytes-4:]), batch[frameBytes:]
		if uint64(size) > uint64(len(rest)) {
			return nil, errors.New("the batch ends inside an object")
		}
		objects = append(objects, Object{Hash: hash, Data: rest[:size:size]})
		batch = rest[size:]
	}
	return objects, nil
}

// ReadObject reads and checks the next object of a batch. At the batch's end it returns io.EOF.
func ReadObject(batch io.Reader) (Object, error) {
	frame := make([]byte, frameBytes)
	if _, err := io.ReadFull(batch, frame); err != nil {
		return Object{}, err
	}
	size := binary.BigEndian.Uint32(frame[frameBytes-4:])
	if uint64(size) > uint64(MaxObjectBytes) {
		return Object{}, fmt.Errorf("the batch has an object of %d bytes", size)
	}
	object := Object{Hash: Hash(frame), Data: make([]byte, size)}
	if _, err := io.ReadFull(batch, object.Data); errors.Is(err, io.EOF) {
		return Object{}, io.ErrUnexpectedEOF
	} else if err != nil {
		return Object{}, err
	}
	return object, Verify(object)
}

// Batches cuts a list of chunks into runs of about GoodBatchBytes.
func Batches(chunks []Chunk) iter.Seq[[]Chunk] {
	const maxObjects = 4096
	return func(yield func([]Chunk) bool) {
		start, size := 0, int64(0)
		for i, c := range chunks {
			if size += int64(c.Size); size >= GoodBatchBytes || i+1-start == maxObjects || i == len(chunks)-1 {
				if !yield(chunks[start : i+1]) {
					return
				}
				start, size = i+1, 0
			}
		}
	}
}
