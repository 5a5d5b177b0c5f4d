package originapi

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"net/http"
	"net/url"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/withheld"
)

// Limits on a lookup.
const (
	MaxNonceBytes  = 64
	MaxLookupBytes = 3 << 10
)

// Lookup is the origin's signed word on a title's current version. It names the manifest by its
// digest, so it is the manifest's signature too, and it repeats the asker's nonce, so an access
// point that relays it can't answer with an older one.
type Lookup struct {
	Name    string
	Nonce   string
	State   State
	Version uint64
	// Manifest is zero unless the State is Live.
	Manifest title.Hash
	// Holder may show the answer as a pass.
	Holder PassHolder `cbor:",omitzero"`
	// At is the origin's time, in Unix seconds.
	At int64 `cbor:",omitempty"`
	// Tracks are the manifest's, unless it has more than MaxPassTracks.
	Tracks []chunk.TrackID `cbor:",omitempty"`
	// Era rises with each restore of the origin.
	Era uint32 `cbor:",omitempty"`
	// List is the version of the list of what is withheld. The answer allows for all its entries.
	List withheld.Version `cbor:",omitzero"`
	// Settings are the tablets' central ones, if any were ever made. So no view begins under earlier ones.
	Settings *trust.Signed `cbor:",omitempty"`
	// Oldest is the title's first version that has not been purged. It is 0 if there is none.
	Oldest uint64 `cbor:",omitempty"`
	// PurgedInEra is set, for PurgeLife, by a purge since the last restore. That covers the versions which the restore has lost.
	PurgedInEra bool `cbor:",omitempty"`
}

// LastPurged gives the title's last version that has been purged, as have all before it. It is 0 if there is none.
func (l Lookup) LastPurged() uint64 {
	if l.State == Unknown {
		return l.Version
	}
	return max(l.Oldest, 1) - 1
}

// signedLookup is a Lookup as it is encoded.
type signedLookup struct {
	Lookup
	ListEpoch withheld.Epoch `cbor:",omitempty"`
}

// NewNonce draws the nonce for one lookup.
func NewNonce() string { return rand.Text() }

// Sign gives the lookup as it travels.
func (l Lookup) Sign(authority *trust.Authority) ([]byte, error) {
	payload, err := wire.CBOR.Marshal(signedLookup{l, l.List.Epoch})
	if err != nil {
		return nil, err
	}
	return wire.CBOR.Marshal(authority.Sign(trust.DomainManifest, payload))
}

// OpenLookup checks that answer is the origin's answer to this name and nonce.
func OpenLookup(bundle *trust.Bundle, answer []byte, name, nonce string) (Lookup, error) {
	lookup, err := VerifyLookup(bundle, answer)
	if err != nil {
		return Lookup{}, err
	}
	if lookup.Name != name || lookup.Nonce != nonce {
		return Lookup{}, errors.New("the signed lookup answers another question")
	}
	return lookup, nil
}

// VerifyLookup checks only that the origin gave the answer, to anyone and at any time.
func VerifyLookup(bundle *trust.Bundle, answer []byte) (Lookup, error) {
	var signed trust.Signed
	if err := wire.CBOR.Unmarshal(answer, &signed); err != nil {
		return Lookup{}, err
	}
	payload, err := bundle.Verify(trust.DomainManifest, signed)
	if err != nil {
		return Lookup{}, err
	}
	var lookup signedLookup
	if err := wire.CBOR.Unmarshal(payload, &lookup); err != nil {
		return Lookup{}, err
	}
	lookup.List.Epoch = lookup.ListEpoch
	return lookup.Lookup, nil
}

// Lookup asks for a title's current version, and returns the answer for OpenLookup. The answer
// reflects every change that was acknowledged before the call.
func (c *Client) Lookup(ctx context.Context, name, nonce string) ([]byte, error) {
	return c.LookupFor(ctx, name, nonce, PassHolder{})
}

// LookupFor is Lookup for an access point that asks on a tablet's behalf.
func (c *Client) LookupFor(ctx context.Context, name, nonce string, holder PassHolder) ([]byte, error) {
	query := url.Values{"name": {name}, "nonce": {nonce}}
	if holder != (PassHolder{}) {
		query.Set(parameterHolder, hex.EncodeToString(holder[:]))
	}
	return c.read(ctx, Request{Method: http.MethodGet, Path: PathLookup + "?" + query.Encode()}, MaxLookupBytes, nil)
}
