package trust

import (
	"crypto/ecdsa"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"

	"velmora.example/roadside.git/internal/durable"
)

// Credential lets its holder speak as one origin node, operator or access point.
type Credential struct {
	Identity
	Bundle *Bundle
	// NodeHost is Authority.NodeHost for an origin node, and empty for the rest.
	NodeHost string
	pair     tls.Certificate
}

// LoadCredential reads an operator's or access point's secret file.
func LoadCredential(path string) (*Credential, error) {
	return load(path, "a credential", parseCredential)
}

func parseCredential(b blocks) (*Credential, error) {
	bundle, err := parseBundle(b)
	if err != nil {
		return nil, err
	}
	key, err := privateKey[*ecdsa.PrivateKey](b, blockKey)
	if err != nil {
		return nil, err
	}
	cert, err := x509.ParseCertificate(b[blockCertificate][0])
	if err != nil {
		return nil, fmt.Errorf("its certificate is damaged: %w", err)
	}
	return newCredential(bundle, cert, key)
}

func newCredential(bundle *Bundle, cert *x509.Certificate, key *ecdsa.PrivateKey) (*Credential, error) {
	if !key.PublicKey.Equal(cert.PublicKey) {
		return nil, errors.New("the key does not belong to the certificate")
	}
	if err := cert.CheckSignatureFrom(bundle.root); err != nil {
		return nil, fmt.Errorf("the certificate is not from this cluster's authority: %w", err)
	}
	pair := tls.Certificate{Certificate: [][]byte{cert.Raw}, PrivateKey: key, Leaf: cert}
	return &Credential{Identity: identityOf(cert), Bundle: bundle, pair: pair}, nil
}

// PEM gives the contents of the credential's file.
func (c *Credential) PEM() []byte {
	return slices.Concat(encodeBlock(blockCertificate, c.pair.Leaf.Raw), encodeKey(blockKey, c.pair.PrivateKey), c.Bundle.PEM())
}

// Save writes the credential, readable only by its owner.
func (c *Credential) Save(path string) error { return durable.WriteFile(path, c.PEM(), 0o600) }
