// Package trust holds who may do what: the certificate authority, the credentials that it issues,
// their revocation, the origin's signatures, and the rotation of its keys.
//
// There are four kinds of file, all PEM, and each holds a bundle:
//
//	Bundle      public: the authority's certificate and the key that checks signatures
//	Credential  secret: also one holder's certificate and key
//	Authority   secret: a bundle with the keys that issue and sign; only origin nodes have it
//	Folder      secret: an authority with the key that rotates it; no daemon has it
package trust

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Role says what the holder of a credential may do.
type Role string

// The roles.
const (
	RoleOrigin   Role = "origin"
	RoleOperator Role = "operator"
	RoleAP       Role = "ap"
	// RoleMonitor may only read the state of the cluster.
	RoleMonitor Role = "monitor"
	// RolePublisher may only publish titles.
	RolePublisher Role = "publisher"
	// RoleTablet may only watch.
	RoleTablet Role = "tablet"
)

// Enrolled gives the roles for which there are tokens.
func Enrolled() []Role { return []Role{RoleAP, RoleTablet, RoleOperator, RoleMonitor, RolePublisher} }

// IsStaff reports a role of the authority's people and their programs, and not of a node or a device.
func (r Role) IsStaff() bool { return r == RoleOperator || r == RoleMonitor || r == RolePublisher }

// Certificates carry fixed host names, so that verification does not depend on addresses.
const (
	// OriginHost is in every origin node's certificate, and in no other.
	OriginHost = "origin.roadside.internal"
	anyAPHost  = "ap.roadside.internal"
)

const maxNameBytes = 128

// Identity is who a certificate speaks for.
type Identity struct {
	Role Role
	Name string
	// Serial tells apart the credentials issued to one name.
	Serial string
}

// Subject gives the role and name as one string, such as "ap/north-12".
func (id Identity) Subject() string { return string(id.Role) + "/" + id.Name }

// HasRole reports whether a Subject is of a role.
func HasRole(subject string, role Role) bool {
	return strings.HasPrefix(subject, Identity{Role: role}.Subject())
}

// Subjects gives the Subject of each name in a role.
func Subjects(role Role, names ...string) (subjects []string) {
	for _, name := range names {
		subjects = append(subjects, Identity{Role: role, Name: name}.Subject())
	}
	return subjects
}

// Peer gives a server the verified identity of its client, if that presented one.
// A server must also check it against its Revocations.
func Peer(state *tls.ConnectionState) (Identity, bool) {
	if state == nil || len(state.VerifiedChains) == 0 {
		return Identity{}, false
	}
	return identityOf(state.VerifiedChains[0][0]), true
}

// Server gives a client the identity of a server that its Dialer has accepted.
func Server(state *tls.ConnectionState) Identity { return identityOf(state.PeerCertificates[0]) }

func identityOf(cert *x509.Certificate) Identity {
	return Identity{
		Role:   Role(strings.Join(cert.Subject.OrganizationalUnit, ",")),
		Name:   cert.Subject.CommonName,
		Serial: cert.SerialNumber.Text(16),
	}
}

// CheckName reports whether a credential can be issued to name.
func CheckName(name string) error {
	if name == "" || len(name) > maxNameBytes || !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl) {
		return fmt.Errorf("the name %.140q must be 1 to %d bytes of text without control characters", name, maxNameBytes)
	}
	return nil
}

// apHost gives the host name that only the named access point can prove. It is hashed because
// operators' names need not be valid in DNS.
func apHost(name string) string {
	sum := sha256.Sum256([]byte(name))
	return hex.EncodeToString(sum[:16]) + "." + anyAPHost
}
