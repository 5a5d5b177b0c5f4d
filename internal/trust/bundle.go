package trust

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"velmora.example/roadside.git/internal/durable"
)

// Bundle is the public part of a cluster's trust. A tablet's also has the credential that it shows.
type Bundle struct {
	root      *x509.Certificate
	pool      *x509.CertPool
	verifying ed25519.PublicKey
	// shown is the certificate that its connections present, if any. It is never saved with the bundle.
	shown []tls.Certificate
}

// LoadBundle reads a bundle from any of the three kinds of file.
func LoadBundle(path string) (*Bundle, error) { return load(path, "a trust bundle", parseBundle) }

func parseBundle(b blocks) (*Bundle, error) {
	root, err := x509.ParseCertificate(b.last(blockCertificate))
	if err != nil || !root.IsCA {
		return nil, errors.New("the authority's certificate is missing or damaged")
	}
	key := b.last(blockVerifyingKey)
	if len(key) != ed25519.PublicKeySize {
		return nil, fmt.Errorf("its %s block is missing or damaged", blockVerifyingKey)
	}
	bundle := newBundle(root, key)
	sum := b.last(blockChecksum) // An older file has none.
	if sum != nil && !slices.Equal(sum, bundle.checksum()) {
		return nil, errors.New("the authority's certificate or verifying key is damaged")
	}
	return bundle, nil
}

// checksum guards what no signature in the file does. A damaged key would make every signed record look forged.
func (b *Bundle) checksum() []byte {
	sum := sha256.Sum256(slices.Concat(b.root.Raw, b.verifying))
	return sum[:]
}

func newBundle(root *x509.Certificate, verifying ed25519.PublicKey) *Bundle {
	pool := x509.NewCertPool()
	pool.AddCert(root)
	return &Bundle{root: root, pool: pool, verifying: verifying}
}

// PEM gives the contents of the bundle's file.
func (b *Bundle) PEM() []byte {
	return slices.Concat(
		b.RootPEM(),
		encodeBlock(blockVerifyingKey, b.verifying),
		encodeBlock(blockChecksum, b.checksum()),
		encodeBlock(blockFormat, []byte{formatVersion}))
}

// RootPEM gives the authority's certificate alone, for programs that accept no other PEM blocks.
func (b *Bundle) RootPEM() []byte { return encodeBlock(blockCertificate, b.root.Raw) }

// Save writes the bundle, readable by all.
func (b *Bundle) Save(path string) error { return durable.WriteFile(path, b.PEM(), 0o644) }

// Fingerprint names the cluster that the bundle belongs to.
func (b *Bundle) Fingerprint() string {
	sum := sha256.Sum256(b.root.Raw)
	return hex.EncodeToString(sum[:8])
}
