package title

import "fmt"

// Object is some bytes and the hash that names them.
type Object struct {
	Hash Hash
	Data []byte
}

// NewObject names data by its hash.
func NewObject(data []byte) Object { return Object{Hash: Sum(data), Data: data} }

// Verify checks each object against its hash.
func Verify(objects ...Object) error {
	for _, object := range objects {
		if Sum(object.Data) != object.Hash {
			return fmt.Errorf("object %s: %w", object.Hash, ErrWrongBytes)
		}
	}
	return nil
}

// Hashes gives the chunks' hashes.
func Hashes(chunks []Chunk) []Hash {
	hashes := make([]Hash, len(chunks))
	for i, c := range chunks {
		hashes[i] = c.Hash
	}
	return hashes
}
