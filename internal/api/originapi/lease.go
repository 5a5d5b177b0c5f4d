package originapi

import (
	"context"
	"errors"
	"net/http"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/model/lease"
	"velmora.example/roadside.git/internal/model/withheld"
)

const (
	// PathLease answers an operator's GET with the LeaseState, and takes a POST of a LeaseTerm.
	PathLease = "/v1/lease"
	// PathGrant answers a POST of a LeaseAsk with a Grant, both as CBOR. Tablets ask an access point, and that the origin.
	PathGrant = "/v1/lease/grant"
	// MaxGrantBytes holds the whole of a catalogue of some 70,000 titles.
	MaxGrantBytes = 8 << 20
)

// LeaseTerm sets how long a lease lasts. With 0 none is granted.
type LeaseTerm struct {
	Seconds float64 `json:"seconds" wire:"required"`
}

// LeaseState is one node's view of the leases.
type LeaseState struct {
	Seconds float64 `json:"seconds"`
	// AllEndIn is the seconds within which all that have been granted end, those of a longer term too.
	AllEndIn float64 `json:"all_end_in"`
}

// LeaseAsk asks for a lease.
type LeaseAsk struct {
	Nonce string `cbor:"1,keyasint"`
	// Has marks the asker's catalogue, and is zero if it has none.
	Has lease.Mark `cbor:"2,keyasint"`
	// Revocations is the version of the access point's list.
	Revocations trust.ListVersion `cbor:"3,keyasint,omitzero"`
	// Salt goes only from a tablet to an access point, which gives the origin the Holder in its place.
	Salt   []byte     `cbor:"10,keyasint,omitempty"`
	Holder PassHolder `cbor:"11,keyasint,omitzero"`
	// List is what an access point wants of the list of what is withheld. One of aa21c153 gives Revocations in its place.
	List *withheld.Version `cbor:"20,keyasint,omitempty"`
}

// A Grant answers a LeaseAsk.
type Grant struct {
	Lease trust.Signed `cbor:"1,keyasint"`
	// Changes are encoded lease.Changes, unless the asker has the catalogue already.
	Changes []byte `cbor:"2,keyasint,omitempty"`
	// Revocations are those that the access point lacks. It must not pass the lease on to a tablet that they name.
	Revocations *trust.RevocationList `cbor:"3,keyasint,omitempty"`
	// Withheld is the same for an access point that has given its List.
	Withheld Parts `cbor:"20,keyasint,omitempty"`
}

// A Grantor is the origin, or a way to it that needs no trust.
type Grantor interface {
	Grant(context.Context, LeaseAsk) (Grant, error)
}

// Grant is for access points. Its error is a 404 while leases are off.
func (c *Client) Grant(ctx context.Context, ask LeaseAsk) (grant Grant, err error) {
	ask.Salt = nil
	body, err := wire.CBOR.Marshal(ask)
	if err != nil {
		return grant, err
	}
	request := Request{Method: http.MethodPost, Path: PathGrant, Header: http.Header{"Content-Type": {wire.CBOR.Type}}, Body: [][]byte{body}, Wait: quickWait}
	err = c.each(ctx, request, func(resp *http.Response) error { return wire.CBOR.Decode(resp, MaxGrantBytes, &grant) })
	return grant, err
}

// Lease gives the state of the leases.
func (c *Client) Lease(ctx context.Context) (state LeaseState, err error) {
	err = c.Call(ctx, wire.JSON, http.MethodGet, PathLease, nil, &state)
	return state, err
}

// SetLease sets the term. A shorter one is acknowledged once the longer leases have ended.
func (c *Client) SetLease(ctx context.Context, term LeaseTerm) error {
	return c.Command(ctx, PathLease, term, nil)
}

// A FullLease is a lease with all else that the origin signs along with it.
type FullLease struct {
	lease.Lease
	// Settings are as in a Lookup.
	Settings *trust.Signed `cbor:"10,keyasint,omitempty"`
	// List is as in a Lookup.
	List withheld.Version `cbor:"20,keyasint,omitzero"`
}

// A HeldLease is a verified lease with its catalogue. It never changes.
type HeldLease struct {
	FullLease
	Catalogue *lease.Catalogue
	signed    trust.Signed
	salt      []byte
}

// NoLease covers nothing. It is where a holder begins, with any catalogue that it has kept.
func NoLease(mark lease.Mark, entries []lease.Entry) *HeldLease {
	return &HeldLease{FullLease: FullLease{Lease: lease.Lease{Mark: mark}}, Catalogue: lease.NewCatalogue(entries)}
}

var errOtherCatalogue = errors.New("the lease is for another catalogue than came with it")

// Renew gives a lease that the origin has granted since the call began.
func (h *HeldLease) Renew(ctx context.Context, bundle *trust.Bundle, from Grantor) (*HeldLease, error) {
	next, err := h.follow(ctx, bundle, from)
	if errors.Is(err, errOtherCatalogue) {
		return NoLease(lease.Mark{}, nil).follow(ctx, bundle, from)
	}
	return next, err
}

func (h *HeldLease) follow(ctx context.Context, bundle *trust.Bundle, from Grantor) (*HeldLease, error) {
	nonce, salt := NewNonce(), newSalt()
	grant, err := from.Grant(ctx, LeaseAsk{Nonce: nonce, Has: h.Mark, Salt: salt})
	if err != nil {
		return nil, err
	}
	next := &HeldLease{Catalogue: h.Catalogue, signed: grant.Lease, salt: salt}
	next.FullLease, err = openLease(bundle, grant.Lease)
	if err != nil {
		return nil, err
	}
	if next.Nonce != nonce {
		return nil, errors.New("the lease answers another request")
	}
	if len(grant.Changes) > 0 {
		var changes lease.Changes
		err = wire.CBOR.Unmarshal(grant.Changes, &changes)
		if err != nil {
			return nil, err
		}
		next.Catalogue = h.Catalogue.With(changes)
	}
	if next.Catalogue.Root() != next.Mark.Root {
		return nil, errOtherCatalogue
	}
	return next, nil
}

// signedLease is a FullLease as it is encoded.
type signedLease struct {
	FullLease
	ListEpoch withheld.Epoch `cbor:"21,keyasint,omitempty"`
}

// Sign gives it as it travels.
func (l FullLease) Sign(authority *trust.Authority) (trust.Signed, error) {
	payload, err := wire.CBOR.Marshal(signedLease{l, l.List.Epoch})
	return authority.Sign(trust.DomainLease, payload), err
}

func openLease(bundle *trust.Bundle, signed trust.Signed) (FullLease, error) {
	var l signedLease
	payload, err := bundle.Verify(trust.DomainLease, signed)
	if err == nil {
		err = wire.CBOR.Unmarshal(payload, &l)
	}
	l.List.Epoch = l.ListEpoch
	return l.FullLease, err
}

// passParts are those of any Pass. Only that of a view which began by lease has an Extract.
type passParts struct {
	trust.Signed
	Extract *lease.Extract `cbor:",omitempty"`
	Salt    []byte         `cbor:",omitempty"`
}

// Pass gives that for an extract of the lease's catalogue.
func (h *HeldLease) Pass(extract lease.Extract) (Pass, error) {
	return wire.CBOR.Marshal(passParts{h.signed, &extract, h.salt})
}

// lookup gives what a look-up would have, at the time of the lease.
func (p passParts) lookup(bundle *trust.Bundle) (Lookup, error) {
	l, err := openLease(bundle, p.Signed)
	if err != nil {
		return Lookup{}, err
	}
	if !p.Extract.IsOf(l.Mark) {
		return Lookup{}, errors.New("the lease does not have that title")
	}
	e := p.Extract.Entry
	return Lookup{Name: e.Name, State: Live, Version: e.Version, Manifest: e.Manifest, Tracks: e.Tracks, At: l.Mark.At, Era: l.Mark.Era, Holder: l.Holder, List: l.List}, nil
}

// leased gives false for any pass but one of a lease.
func (p Pass) leased() (pass passParts, is bool) {
	err := wire.CBOR.Unmarshal(p, &pass)
	return pass, err == nil && pass.Extract != nil
}
