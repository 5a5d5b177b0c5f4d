package trust

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"

	"velmora.example/roadside.git/internal/base/durable"
)

// Credential lets its holder speak as one origin node, operator or access point.
type Credential struct {
	Identity
	Bundle *Bundle
	// NodeHost is Authority.NodeHost for an origin node, and empty for the rest.
	NodeHost string
	pair     *pair
}

// LoadCredential reads an operator's or access point's secret file.
func LoadCredential(path string) (*Credential, error) {
	return load(path, "a credential", maxFileBytes, parseCredential)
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
	if len(b[blockCertificate]) == 0 {
		return nil, errors.New("its certificate is missing")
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
	if !issuedBy(cert, bundle.keys().generations...) { // One from a retired authority can still be renewed.
		return nil, errors.New("the certificate is not from this cluster's authority")
	}
	c := &Credential{Identity: identityOf(cert), Bundle: bundle, pair: new(pair)}
	c.pair.Store(newPair(cert, key))
	return c, nil
}

func newPair(cert *x509.Certificate, key crypto.PrivateKey) *tls.Certificate {
	return &tls.Certificate{Certificate: [][]byte{cert.Raw}, PrivateKey: key, Leaf: cert}
}

// PEM gives the contents of the credential's file.
func (c *Credential) PEM() []byte {
	held := c.pair.Load()
	return slices.Concat(encodeBlock(blockCertificate, held.Leaf.Raw), encodeKey(blockKey, held.PrivateKey), c.Bundle.PEM())
}

// Save writes the credential, readable only by its owner.
func (c *Credential) Save(path string) error { return durable.WriteFile(path, c.PEM(), 0o600) }
