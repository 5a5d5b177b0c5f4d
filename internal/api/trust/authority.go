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
	"net/url"
	"slices"
	"strconv"
	"time"

	"velmora.example/roadside.git/internal/base/durable"
)

// Certificates are valid at every date: a street cabinet may boot with its clock at 1970, and
// must not drop out of service on an anniversary. Revocation is what ends a credential.
var (
	notBefore = time.Date(1969, 1, 1, 0, 0, 0, 0, time.UTC)
	notAfter  = time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)
)

// Authority issues credentials and signs for the origin.
type Authority struct {
	Bundle *Bundle
	secrets
	// known is for Known.
	known []*x509.Certificate
	// carried is for Carried.
	carried *RevocationList
}

// secrets is the half of a generation that origin nodes have.
type secrets struct {
	issuing *ecdsa.PrivateKey
	signing ed25519.PrivateKey
}

// secretBlocks names the PEM blocks of some secrets.
type secretBlocks struct{ issuing, signing string }

var (
	inUseBlocks     = secretBlocks{blockIssuingKey, blockSigningKey}
	announcedBlocks = secretBlocks{blockNextIssuingKey, blockNextSigningKey}
)

func parseSecrets(b blocks, kinds secretBlocks, public generation) (*secrets, error) {
	issuing, err := privateKey[*ecdsa.PrivateKey](b, kinds.issuing)
	if err != nil {
		return nil, err
	}
	signing, err := privateKey[ed25519.PrivateKey](b, kinds.signing)
	if err != nil {
		return nil, err
	}
	if !issuing.PublicKey.Equal(public.root.PublicKey) || !public.verifying.Equal(signing.Public()) {
		return nil, errors.New("its secret keys do not belong to its public ones")
	}
	return &secrets{issuing: issuing, signing: signing}, nil
}

func (s *secrets) pem(kinds secretBlocks) []byte {
	return slices.Concat(encodeKey(kinds.issuing, s.issuing), encodeKey(kinds.signing, s.signing))
}

// freshKeys is all of a new generation.
type freshKeys struct {
	generation
	secrets
	rotation ed25519.PrivateKey
}

// The names of a cluster's first root. Later ones are numbered, since a server tells its clients by name which it accepts.
const (
	rootName      = "roadside authority"
	trialRootName = "roadside trial authority"
)

func makeGeneration(name string) (fresh freshKeys, err error) {
	fresh.issuing, err = newKey()
	if err != nil {
		return fresh, err
	}
	fresh.verifying, fresh.signing, err = ed25519.GenerateKey(nil)
	if err != nil {
		return fresh, err
	}
	var rotationKey ed25519.PublicKey
	rotationKey, fresh.rotation, err = ed25519.GenerateKey(nil)
	if err != nil {
		return fresh, err
	}
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: name},
		NotBefore: notBefore, NotAfter: notAfter,
		KeyUsage: x509.KeyUsageCertSign,
		IsCA:     true, BasicConstraintsValid: true, MaxPathLenZero: true,
		URIs: []*url.URL{rotationURI(rotationKey)},
	}
	fresh.root, err = certify(template, template, &fresh.issuing.PublicKey, fresh.issuing)
	return fresh, err
}

func (f freshKeys) authority() *Authority {
	return &Authority{Bundle: newBundle(newKeys([]generation{f.generation}, nil)), secrets: f.secrets}
}

// NewAuthority makes the keys of a new cluster that is never rotated. Init makes one that can be.
func NewAuthority() (*Authority, error) {
	first, err := makeGeneration(rootName)
	if err != nil {
		return nil, err
	}
	return first.authority(), nil
}

// LoadAuthority reads the origin nodes' secret file.
func LoadAuthority(path string) (*Authority, error) {
	return load(path, "the origin's key file", maxAuthorityBytes, func(b blocks) (*Authority, error) {
		if b.last(blockRotationKey) != nil {
			return nil, fmt.Errorf("it has the rotation key, which must stay off origin nodes: give them %s", AuthorityFile)
		}
		return parseAuthority(b)
	})
}

func parseAuthority(b blocks) (*Authority, error) {
	bundle, err := parseBundle(b)
	if err != nil {
		return nil, err
	}
	inUse, err := parseSecrets(b, inUseBlocks, bundle.keys().inUse())
	if err != nil {
		return nil, err
	}
	a := &Authority{Bundle: bundle, secrets: *inUse}
	for _, der := range b[blockKnown] {
		cert, err := x509.ParseCertificate(der)
		if err != nil || !issuedBy(cert, bundle.keys().generations...) {
			return nil, fmt.Errorf("a %s block is damaged", blockKnown)
		}
		a.known = append(a.known, cert)
	}
	return a, a.parseCarried(b)
}

func (a *Authority) pem() []byte {
	text := slices.Concat(a.Bundle.PEM(), a.secrets.pem(inUseBlocks))
	for _, cert := range a.known {
		text = append(text, encodeBlock(blockKnown, cert.Raw)...)
	}
	return append(text, a.carriedPEM()...)
}

// Save writes the authority, readable only by its owner.
func (a *Authority) Save(path string) error { return durable.WriteFile(path, a.pem(), 0o600) }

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

func (a *Authority) issue(role Role, name string, key *ecdsa.PublicKey, hosts []string) (*x509.Certificate, error) {
	template, err := a.template(role, name, hosts)
	if err != nil {
		return nil, err
	}
	return certify(template, a.Bundle.keys().inUse().root, key, a.issuing)
}

func (a *Authority) template(role Role, name string, hosts []string) (*x509.Certificate, error) {
	if err := CheckName(name); err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: name, OrganizationalUnit: []string{string(role)}},
		NotBefore: notBefore, NotAfter: notAfter,
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth},
	}
	step := a.Bundle.Step()
	if step > 0 { // So every handshake tells a client that is behind.
		template.Subject.SerialNumber = strconv.Itoa(int(step))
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
	case RoleOperator, RoleMonitor, RolePublisher, RoleTablet:
		template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}
	default:
		return nil, fmt.Errorf("unknown role %q", role)
	}
	return template, nil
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
