package trust

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
)

// Domain says what kind of thing a signature is for, so that one kind can't pass as another.
type Domain string

// The things that the origin signs.
const (
	DomainManifest    Domain = "roadside manifest 1"
	DomainPlacement   Domain = "roadside placement record 1"
	DomainRevocations Domain = "roadside revocations 1"
	// DomainAllRevocations is for the whole list, and DomainRevocations for the part that tablets get.
	DomainAllRevocations Domain = "roadside all revocations 1"
	// DomainRevocationChanges is for the changes to that part, which must never pass for all of it.
	DomainRevocationChanges Domain = "roadside revocation changes 1"
	// DomainWithheld is for a part of the list of what is withheld.
	DomainWithheld Domain = "roadside withheld 2"
	// DomainLease is for a lease of the catalogue.
	DomainLease Domain = "roadside lease 1"
	// DomainViewing is for a receipt of viewing time.
	DomainViewing Domain = "roadside viewing receipt 1"
	// DomainSettings is for the central settings of tablets.
	DomainSettings Domain = "roadside tablet settings 1"
	// DomainNodeHost is for Authority.NodeHost.
	DomainNodeHost Domain = "roadside node host 1"
	// domainStep is for the steps of a rotation, which the rotation key signs.
	domainStep Domain = "roadside rotation step 1"
)

// ErrBadSignature means that the origin did not sign these bytes in this domain.
var ErrBadSignature = errors.New("the origin's signature does not match")

// Signed is some encoded thing together with the origin's signature of it.
type Signed struct {
	Payload   []byte
	Signature []byte
}

// Sign signs payload. The same payload always gets the same signature, on every origin node.
func (a *Authority) Sign(domain Domain, payload []byte) Signed {
	return Signed{Payload: payload, Signature: ed25519.Sign(a.signing, message(domain, payload))}
}

// Verify returns the payload if a key that is not retired signed it in this domain, or else ErrBadSignature.
func (b *Bundle) Verify(domain Domain, signed Signed) ([]byte, error) {
	_, err := b.Signer(domain, signed)
	if err != nil {
		return nil, err
	}
	return signed.Payload, nil
}

// SignedInUse reports whether the key in use, or a newer one, signed something. A rotation under way won't void that.
func (b *Bundle) SignedInUse(domain Domain, signed Signed) bool {
	generation, err := b.Signer(domain, signed)
	return err == nil && generation >= b.Step().Generation()
}

// Signer is Verify, and gives the generation of the key.
func (b *Bundle) Signer(domain Domain, signed Signed) (generation int, err error) {
	k, signedMessage := b.keys(), message(domain, signed.Payload)
	retired := len(k.generations) - len(k.accepted)
	for i, g := range k.accepted {
		if ed25519.Verify(g.verifying, signedMessage, signed.Signature) {
			return retired + i + 1, nil
		}
	}
	return 0, fmt.Errorf("%s: %w", domain, ErrBadSignature)
}

// message is what Ed25519 sees. The digest has a fixed length, so no two inputs share a message.
func message(domain Domain, payload []byte) []byte {
	sum := sha256.Sum256(payload)
	return append([]byte(domain), sum[:]...)
}
