package store

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"crypto/sha256"
	"hash"
	"runtime"

	"golang.org/x/crypto/chacha20poly1305"
	"golang.org/x/sys/cpu"
)

// Hashing a chunk with SHA-256 costs more than all the rest of serving it. So the bytes that pass
// that hash also get a fingerprint, and later reads are checked, in full, against the fingerprint.
// It is made of a MAC of each piece, under a key that exists only in this process's memory, so
// neither a fault nor somebody at the disk can aim at it.
var mac = newMAC(hasGMAC)

// hasGMAC says whether Go uses the processor's own instructions for it. Otherwise it is slower than SHA-256.
var hasGMAC = runtime.GOARCH == "amd64" && cpu.X86.HasAES && cpu.X86.HasPCLMULQDQ ||
	runtime.GOARCH == "arm64" && cpu.ARM64.HasAES && cpu.ARM64.HasPMULL

// newMAC gives GMAC or Poly1305, as a cipher that is to encrypt nothing. The keys' sizes are valid.
func newMAC(gmac bool) (aead cipher.AEAD) {
	key := make([]byte, chacha20poly1305.KeySize)
	rand.Read(key)
	if !gmac {
		aead, _ = chacha20poly1305.New(key)
		return aead
	}
	block, _ := aes.NewCipher(key)
	aead, _ = cipher.NewGCM(block)
	return aead
}

// macNonce can be fixed, because no tag ever leaves the process.
var macNonce = make([]byte, mac.NonceSize())

const tagBytes = 16

func appendTag(tags, piece []byte) []byte { return mac.Seal(tags, macNonce, nil, piece) }

// A checker is given a chunk's pieces in order, and says whether they are that chunk.
type checker struct {
	digest      [sha256.Size]byte
	fingerprint uint64    // 0 if none is known
	hash        hash.Hash // nil if one is
	tags        []byte
}

func newChecker(e *entry) checker {
	c := checker{digest: e.digest, fingerprint: e.fingerprint, tags: make([]byte, 0, (e.size/pieceBytes+1)*tagBytes)}
	if c.fingerprint == 0 {
		c.hash = sha256.New()
	}
	return c
}

func (c *checker) add(piece []byte) {
	if c.tags = appendTag(c.tags, piece); c.hash != nil {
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
