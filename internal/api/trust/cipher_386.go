package trust

import (
	"crypto/tls"
	_ "unsafe" // for go:linkname
)

// crypto/tls has no setting for this order, but keeps the name open to linking (go.dev/issue/67401).
//
//go:linkname preferredCiphers crypto/tls.defaultCipherSuitesTLS13
var preferredCiphers []uint16

// Go prefers AES wherever an x86 has instructions for it, though it uses none of them in 32 bits. ChaCha20 is then
// much quicker, and is what ARM and MIPS get. journal/router.md has the figures.
func init() {
	preferredCiphers = []uint16{tls.TLS_CHACHA20_POLY1305_SHA256, tls.TLS_AES_128_GCM_SHA256, tls.TLS_AES_256_GCM_SHA384}
}
