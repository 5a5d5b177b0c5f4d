package blob

import (
	"encoding/binary"
	"errors"
	"net"

	"velmora.example/roadside.git/internal/title"
)

// A batch is how objects travel together: for each, its hash, its length in 4 bytes, and its bytes.
const frameBytes = len(title.Hash{}) + 4

// Batch sizes.
const (
	// GoodBatchBytes spreads the cost of a sync well, without holding much memory.
	GoodBatchBytes = 16 << 20
	// MaxBatchBytes is the most that an origin node accepts. It is also the limit on one object.
	MaxBatchBytes = 512 << 20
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
		hash, size, rest := title.Hash(batch), binary.BigEndian.Uint32(batch[frameBytes-4:]), batch[frameBytes:]
		if uint64(size) > uint64(len(rest)) {
			return nil, errors.New("the batch ends inside an object")
		}
		objects = append(objects, Object{Hash: hash, Data: rest[:size:size]})
		batch = rest[size:]
	}
	return objects, nil
}
