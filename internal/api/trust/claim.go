package trust

import (
	"bytes"
	"unicode"
)

// A caller claims its role by how it spells OriginHost in its TLS hello, since capitals mean nothing to a certificate. That
// only picks the queue in which its handshake waits.
const (
	siteSpelling  = "origin.ROADSIDE.internal"
	staffSpelling = "origin.roadside.INTERNAL"
)

// NodeHost is OriginHost as origin nodes spell it to each other: in one of two million patterns of
// capitals, which takes the signing key to work out.
func (a *Authority) NodeHost() string {
	pattern := a.Sign(DomainNodeHost, nil).Signature
	host := []rune(OriginHost)
	for i, letter := range host {
		if i == 0 || pattern[i]%2 == 1 { // The first keeps it apart from clients' spellings.
			host[i] = unicode.ToUpper(letter)
		}
	}
	return string(host)
}

// originHost gives the holder's spelling.
func (c *Credential) originHost() string {
	switch {
	case c.NodeHost != "":
		return c.NodeHost
	case c.Role == RoleAP:
		return siteSpelling
	case c.Role.IsStaff():
		return staffSpelling
	}
	return OriginHost
}

// Claim gives the role that the bytes of a hello claim, for an origin node with this credential. All staff claim to be
// operators, and whoever claims nothing counts as a tablet.
func (c *Credential) Claim(hello []byte) Role {
	switch {
	case bytes.Contains(hello, []byte(c.NodeHost)):
		return RoleOrigin
	case bytes.Contains(hello, []byte(staffSpelling)):
		return RoleOperator
	case bytes.Contains(hello, []byte(siteSpelling)):
		return RoleAP
	}
	return RoleTablet
}
