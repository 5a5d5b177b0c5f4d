package trust

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base32"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"
)

// Token is a secret that can be exchanged, once, for one credential.
type Token string

// NewToken draws a token of 128 random bits.
func NewToken() Token { return Token(rand.Text()) }

// TokenFrom makes a token of a secret that has at least 128 random bits.
func TokenFrom(secret []byte) Token {
	const letters = 26 // as many as NewToken gives
	return Token(base32.StdEncoding.EncodeToString(secret)[:letters])
}

// Digest is what the origin stores in place of the token. Letter case and surrounding space,
// which change when people copy a token, do not count.
func (t Token) Digest() string {
	sum := sha256.Sum256([]byte(strings.ToUpper(strings.TrimSpace(string(t)))))
	return hex.EncodeToString(sum[:])
}

// Applicant is a new key that waits for its certificate. The secret half never leaves the machine.
type Applicant struct {
	// PublicKey is what to send to the origin.
	PublicKey []byte
	key       *ecdsa.PrivateKey
}

// NewApplicant makes a key.
func NewApplicant() (*Applicant, error) {
	key, err := newKey()
	if err != nil {
		return nil, err
	}
	return applicantWith(key)
}

func applicantWith(key *ecdsa.PrivateKey) (*Applicant, error) {
	public, err := key.PublicKey.Bytes()
	return &Applicant{PublicKey: public, key: key}, err
}

// Certify issues the certificate for an Applicant's public key, in the cluster that enrols it.
func (a *Authority) Certify(cluster uint64, role Role, name string, publicKey []byte) ([]byte, Identity, error) {
	if role == RoleOrigin {
		return nil, Identity{}, errors.New("origin nodes do not enrol")
	}
	key, err := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), publicKey)
	if err != nil {
		return nil, Identity{}, fmt.Errorf("not a P-256 public key: %w", err)
	}
	template, err := a.template(role, name, nil)
	if err != nil {
		return nil, Identity{}, err
	}
	NameCluster(template, role, cluster)
	cert, err := certify(template, a.Bundle.keys().inUse().root, key, a.issuing)
	if err != nil {
		return nil, Identity{}, err
	}
	return cert.Raw, identityOf(cert), nil
}

// Credential joins the key with the certificate that the origin returned.
func (p *Applicant) Credential(bundle *Bundle, certificate []byte) (*Credential, error) {
	cert, err := x509.ParseCertificate(certificate)
	if err != nil {
		return nil, err
	}
	return newCredential(bundle, cert, p.key)
}
