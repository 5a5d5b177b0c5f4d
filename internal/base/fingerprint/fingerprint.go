// Package fingerprint tells whether bytes are still those that once passed SHA-256, for a fraction of that hash's time.
//
// A fingerprint is a MAC under a key that exists only in this process's memory, so neither a fault nor somebody at the
// disk can aim at it. It must never leave the process.
package fingerprint

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"runtime"

	"golang.org/x/crypto/chacha20poly1305"
	"golang.org/x/sys/cpu"
)

// Bytes is the size of a fingerprint.
const Bytes = 16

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

// macNonce can be fixed, because no fingerprint ever leaves the process.
var macNonce = make([]byte, mac.NonceSize())

// Append adds the fingerprint of b to a list of them.
func Append(list, b []byte) []byte { return mac.Seal(list, macNonce, nil, b) }

// A Value is one fingerprint.
type Value [Bytes]byte

// Of gives the fingerprint of b.
func Of(b []byte) Value { return Value(Append(nil, b)) }
