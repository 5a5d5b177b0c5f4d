package trust

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"
	"unicode"

	"velmora.example/roadside.git/internal/durable"
)

// Certificates are valid at every date: a street cabinet may boot with its clock at 1970, and
// must not drop out of service on an anniversary. Revocation is what ends a credential.
var (
	notBefore = time.Date(1969, 1, 1, 0, 0, 0, 0, time.UTC)
	notAfter  = time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)
)

// Authority issues credentials and signs for the origin.
type Authority struct {
	Bundle  *Bundle
	issuing *ecdsa.PrivateKey
	signing ed25519.PrivateKey
}

// NewAuthority makes the keys of a new cluster.
func NewAuthority() (*Authority, error) {
	issuing, err := newKey()
	if err != nil {
		return nil, err
	}
	verifying, signing, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: "roadside authority"},
		NotBefore: notBefore, NotAfter: notAfter,
		KeyUsage: x509.KeyUsageCertSign,
		IsCA:     true, BasicConstraintsValid: true, MaxPathLenZero: true,
	}
	root, err := certify(template, template, &issuing.PublicKey, issuing)
	if err != nil {
		return nil, err
	}
	return &Authority{Bundle: newBundle(root, verifying), issuing: issuing, signing: signing}, nil
}

// LoadAuthority reads the origin nodes' secret file.
func LoadAuthority(path string) (*Authority, error) {
	return load(path, "the origin's key file", parseAuthority)
}

func parseAuthority(b blocks) (*Authority, error) {
	bundle, err := parseBundle(b)
	if err != nil {
		return nil, err
	}
	issuing, err := privateKey[*ecdsa.PrivateKey](b, blockIssuingKey)
	if err != nil {
		return nil, err
	}
	signing, err := privateKey[ed25519.PrivateKey](b, blockSigningKey)
	if err != nil {
		return nil, err
	}
	if !issuing.PublicKey.Equal(bundle.root.PublicKey) || !bundle.verifying.Equal(signing.Public()) {
		return nil, errors.New("its secret keys do not belong to its public ones")
	}
	return &Authority{Bundle: bundle, issuing: issuing, signing: signing}, nil
}

// Save writes the authority, readable only by its owner.
func (a *Authority) Save(path string) error {
	return durable.WriteFile(path, slices.Concat(a.Bundle.PEM(), encodeKey(blockIssuingKey, a.issuing), encodeKey(blockSigningKey, a.signing)), 0o600)
}

// Issue makes a credential with a new key. Hosts are extra names or addresses for an origin
// node, so that browsers and Prometheus can verify it; other roles take none.
func (a *Authority) Issue(role Role, name string, hosts ...string) (*Credential, error) {
	key, err := newKey()
	if err != nil {
		return nil, err
	}
	cert, err := a.issue(role, name, &key.PublicKey, hosts)
	if err != nil {
		return nil, err
	}
	credential, err := newCredential(a.Bundle, cert, key)
	if err == nil && role == RoleOrigin {
		credential.NodeHost = a.NodeHost()
	}
	return credential, err
}

// NodeHost is OriginHost as origin nodes spell it to each other: in one of two million patterns of
// capitals, which takes the signing key to work out. It only picks the queue that a handshake waits in.
func (a *Authority) NodeHost() string {
	pattern := a.Sign(DomainNodeHost, nil).Signature
	host := []rune(OriginHost)
	for i, letter := range host {
		if i == 0 || pattern[i]%2 == 1 { // The first keeps it apart from clients' spelling.
			host[i] = unicode.ToUpper(letter)
		}
	}
	return string(host)
}

func (a *Authority) issue(role Role, name string, key *ecdsa.PublicKey, hosts []string) (*x509.Certificate, error) {
	if err := CheckName(name); err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: name, OrganizationalUnit: []string{string(role)}},
		NotBefore: notBefore, NotAfter: notAfter,
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth},
	}
	switch role {
	case RoleOrigin:
		template.DNSNames = []string{OriginHost}
		for _, host := range hosts {
			if ip := net.ParseIP(host); ip != nil {
				template.IPAddresses = append(template.IPAddresses, ip)
			} else if host != "" {
				template.DNSNames = append(template.DNSNames, host)
			}
		}
	case RoleAP:
		template.DNSNames = []string{anyAPHost, apHost(name)}
	case RoleOperator, RoleMonitor, RoleTablet:
		template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}
	default:
		return nil, fmt.Errorf("unknown role %q", role)
	}
	return certify(template, a.Bundle.root, key, a.issuing)
}

func certify(template, parent *x509.Certificate, key *ecdsa.PublicKey, issuing *ecdsa.PrivateKey) (*x509.Certificate, error) {
	der, err := x509.CreateCertificate(rand.Reader, template, parent, key, issuing)
	if err != nil {
		return nil, fmt.Errorf("issue a certificate: %w", err)
	}
	return x509.ParseCertificate(der)
}

// newKey makes a TLS key: P-256, which browsers accept and Ed25519 is not.
func newKey() (*ecdsa.PrivateKey, error) { return ecdsa.GenerateKey(elliptic.P256(), rand.Reader) }
