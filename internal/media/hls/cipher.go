package hls

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"slices"
)

// mode is how a method uses AES.
type mode int

const (
	bySample mode = iota // A segment's framing and headers stay clear.
	chained
	counted
	sealed
)

// methods are those that browsers' players know. Those beyond RFC 8216 come from hls.js and Shaka Player.
var methods = map[string]struct {
	mode     mode
	keyBytes int
}{
	"AES-128": {chained, 16}, "AES-256": {chained, 32}, "AES-256-CTR": {counted, 32}, "AES-256-GCM": {sealed, 32},
	"SAMPLE-AES": {bySample, 16}, "SAMPLE-AES-CTR": {bySample, 16}, "SAMPLE-AES-CENC": {bySample, 16}, "ISO-23001-7": {bySample, 16},
}

// IsWhole reports a method that encrypts a segment from its first byte to its last.
func (k Key) IsWhole() bool { return methods[k.Method].mode != bySample }

// IsChained reports a method that Decrypt undoes. Only under such can one segment take another's place: the
// others must never use a key and an IV for two different ones.
func (k Key) IsChained() bool { return methods[k.Method].mode == chained }

// IsBrowsersOnly reports a method beyond RFC 8216 and SAMPLE-AES-CTR, for which ExoPlayer refuses the playlist.
func (k Key) IsBrowsersOnly() bool { return k.Bytes() > 16 || k.Method == "ISO-23001-7" }

// Bytes gives the size of the key itself.
func (k Key) Bytes() int { return methods[k.Method].keyBytes }

// Open undoes any method that IsWhole. It reports false if it can tell that the bytes are cut short, or have
// another key. It leaves b as it is.
func (k Key) Open(b []byte, key cipher.Block, sequence uint64) (plain []byte, ok bool) {
	switch methods[k.Method].mode {
	case counted:
		plain = make([]byte, len(b))
		cipher.NewCTR(key, k.IVFor(sequence)).XORKeyStream(plain, b)
		return plain, true
	case sealed: // The segment begins with its IV.
		gcm, err := cipher.NewGCMWithNonceSize(key, aes.BlockSize)
		if err != nil || len(b) < aes.BlockSize {
			return nil, false
		}
		plain, err = gcm.Open(nil, b[:aes.BlockSize], b[aes.BlockSize:], nil)
		return plain, err == nil
	}
	return Decrypt(b, key, k.IVFor(sequence))
}

// Decrypt undoes a method that IsChained (RFC 8216, 5.2). It reports false if the bytes are cut
// short, or have another key. It leaves b as it is.
func Decrypt(b []byte, key cipher.Block, iv []byte) (plain []byte, ok bool) {
	if len(b) == 0 || len(b)%aes.BlockSize != 0 {
		return nil, false
	}
	plain = make([]byte, len(b))
	cipher.NewCBCDecrypter(key, iv).CryptBlocks(plain, b)
	n := int(plain[len(plain)-1])
	if n < 1 || n > aes.BlockSize || !bytes.HasSuffix(plain, padding(n)) {
		return nil, false
	}
	return plain[:len(plain)-n], true
}

// Encrypt is the reverse of Decrypt.
func Encrypt(plain []byte, key cipher.Block, iv []byte) []byte {
	b := slices.Concat(plain, padding(aes.BlockSize-len(plain)%aes.BlockSize))
	cipher.NewCBCEncrypter(key, iv).CryptBlocks(b, b)
	return b
}

func padding(n int) []byte { return bytes.Repeat([]byte{byte(n)}, n) }
