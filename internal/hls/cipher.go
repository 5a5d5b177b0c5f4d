package hls

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"slices"
)

// Decrypt undoes the method WholeSegments (RFC 8216, 5.2). It reports false if the bytes are cut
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
