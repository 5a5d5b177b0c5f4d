package trust

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
)

// LoadTabletBundle reads a bundle that shows a tablet's credential. That is the file itself if it is
// one, and otherwise the TabletFile beside it. With neither, the bundle is Anonymous.
func LoadTabletBundle(path string) (*Bundle, error) {
	own, err := LoadCredential(path)
	if err == nil && own.Role == RoleTablet {
		return own.AsBundle(), nil
	}
	bundle, err := LoadBundle(path)
	if err != nil {
		return nil, err
	}
	beside := filepath.Join(filepath.Dir(path), TabletFile)
	credential, err := LoadCredential(beside)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return bundle, nil
	case err != nil:
		return nil, err
	case credential.Role != RoleTablet:
		return nil, fmt.Errorf("%s is the credential of %s, not of a tablet", beside, credential.Subject())
	case credential.Bundle.Fingerprint() != bundle.Fingerprint():
		return nil, fmt.Errorf("%s is from another cluster than %s", beside, path)
	}
	_ = credential.Bundle.takeSteps(bundle.Steps()) // Either file may be the newer.
	return credential.AsBundle(), nil
}

// TabletBundle issues a tablet's credential, and gives the bundle that shows it.
func (a *Authority) TabletBundle(name string) (*Bundle, error) {
	credential, err := a.Issue(RoleTablet, name)
	if err != nil {
		return nil, err
	}
	return credential.AsBundle(), nil
}

// AsBundle gives a bundle that shows this credential.
func (c *Credential) AsBundle() *Bundle { return &Bundle{ring: c.Bundle.ring, shown: c.pair} }

// Anonymous reports whether the bundle shows no credential.
func (b *Bundle) Anonymous() bool { return b.shown == nil }

// Shown gives the identity of its credential, or zero if it has none. A renewal keeps that.
func (b *Bundle) Shown() Identity {
	if b.Anonymous() {
		return Identity{}
	}
	return identityOf(b.shown.Load().Leaf)
}

// ShownKey gives the public key of its credential, if it has one. A renewal keeps that, and an enrolment makes another.
func (b *Bundle) ShownKey() []byte {
	if b.Anonymous() {
		return nil
	}
	return b.shown.Load().Leaf.RawSubjectPublicKeyInfo
}

// Public gives the bundle without a credential.
func (b *Bundle) Public() *Bundle { return newBundle(b.keys()) }
