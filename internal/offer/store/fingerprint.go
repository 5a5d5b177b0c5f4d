package store

import (
	"crypto/sha256"
	"hash"

	"velmora.example/roadside.git/internal/base/fingerprint"
)

// Hashing a chunk with SHA-256 costs more than all the rest of serving it. So the bytes that pass
// that hash also get a fingerprint, and later reads are checked, in full, against the fingerprint.
// It is made of a tag for each piece.

// A checker is given a chunk's pieces in order, and says whether they are that chunk.
type checker struct {
	digest      [sha256.Size]byte
	fingerprint uint64    // 0 if none is known
	hash        hash.Hash // nil if one is
	tags        []byte
}

func newChecker(e *entry) checker {
	c := checker{digest: e.digest, fingerprint: e.fingerprint, tags: make([]byte, 0, (e.size/pieceBytes+1)*fingerprint.Bytes)}
	if c.fingerprint == 0 {
		c.hash = sha256.New()
	}
	return c
}

func (c *checker) add(piece []byte) {
	if c.tags = fingerprint.Append(c.tags, piece); c.hash != nil {
		c.hash.Write(piece)
	}
}

// end returns ErrMismatch unless the pieces were right, and then fingerprint is theirs.
func (c *checker) end() error {
	sum := sha256.Sum256(c.tags)
	if c.hash != nil && [sha256.Size]byte(c.hash.Sum(nil)) == c.digest {
		c.fingerprint = le.Uint64(sum[:]) | 1
	}
	if c.fingerprint != le.Uint64(sum[:])|1 {
		return ErrMismatch
	}
	return nil
}
