package trust

import (
	"crypto/ecdsa"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
)

// Holding is what stays the same when a credential is renewed. Whoever has a leaked authority can
// forge any identity, but not with a key that is on record.
type Holding struct {
	Identity
	// Key is the digest of the holder's public key.
	Key [sha256.Size]byte
}

// Holder gives what a certificate claims. It checks nothing.
func Holder(cert *x509.Certificate) Holding {
	return Holding{Identity: identityOf(cert), Key: sha256.Sum256(cert.RawSubjectPublicKeyInfo)}
}

// Accepts reports whether an authority that is not retired has issued a certificate.
func (b *Bundle) Accepts(cert *x509.Certificate) bool { return issuedBy(cert, b.keys().accepted...) }

// CheckRenewal fails for a certificate from before the bundle's step, as a node gives that has yet to be restarted.
func (b *Bundle) CheckRenewal(certificate []byte) error {
	cert, err := x509.ParseCertificate(certificate)
	if err == nil && StepOf(cert) < b.Step() {
		return ErrNothingNewer
	}
	return err
}

// Known lists the credentials of a subject that were in the keys' folder at a rotation. The origin
// never saw those of Init being made.
func (a *Authority) Known(subject string) (holdings []Holding) {
	for _, cert := range a.known {
		if identityOf(cert).Subject() == subject {
			holdings = append(holdings, Holder(cert))
		}
	}
	return holdings
}

func (a *Authority) remember(cert *x509.Certificate) {
	if !slices.Contains(a.Known(identityOf(cert).Subject()), Holder(cert)) {
		a.known = append(a.known, cert)
	}
}

// Renew issues a certificate again under the keys in use. It keeps the serial, so revocations hold as
// before, and the cluster. The caller must know the Holding to be genuine. The result is of no use without
// the holder's secret key, so it may be given to anyone.
func (a *Authority) Renew(cert *x509.Certificate) ([]byte, error) {
	id := identityOf(cert)
	key, ok := cert.PublicKey.(*ecdsa.PublicKey)
	if !ok || id.Role == RoleOrigin {
		return nil, errors.New("only an enrolled holder's certificate is renewed")
	}
	template, err := a.template(id.Role, id.Name, nil)
	if err != nil {
		return nil, err
	}
	template.SerialNumber, template.URIs = cert.SerialNumber, clusterNamedBy(cert)
	renewed, err := certify(template, a.Bundle.keys().inUse().root, key, a.issuing)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", id.Subject(), err)
	}
	return renewed.Raw, nil
}
