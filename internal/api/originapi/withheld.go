package originapi

import (
	"context"
	"net/http"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/withheld"
)

// The origin and the access points both have these paths. Bodies are CBOR. They are open to revoked devices too, since a
// restored origin refuses credentials that only the list can clear.
const (
	// PathWithheld answers a POST of a withheld.Version with the Parts that its holder lacks.
	PathWithheld = "/v1/withheld"
	// PathReturn takes a POST of a Return.
	PathReturn = "/v1/withheld/return"

	// MaxListBytes holds an entry for each of 240,000 tablets, as there may be after a restore.
	MaxListBytes = 48 << 20
	// MaxReturnBytes bounds one Return.
	MaxReturnBytes = 1 << 20
)

// Paths for operators. Bodies are JSON.
const (
	// PathUnconfirmed answers a GET once the access points that are up have the present list, with the names of the others.
	PathUnconfirmed = "/v1/withheld/unconfirmed"
	// PathReopen answers a GET with what is Awaited. A POST gives that up, and has the same answer.
	PathReopen = "/v1/withheld/reopen"
)

// HeaderUnconfirmed is in a purge's answer, and counts the access points that have yet to hear of it. PathUnconfirmed names them.
// It is no part of the body, which is the same for all copies of a command.
const HeaderUnconfirmed = "Roadside-Unconfirmed"

// Awaited is what a restored origin waits for, before it opens any title.
type Awaited struct {
	// Sites names the access points that have not handed back their lists, of which Needed must.
	Sites  []string `json:"sites,omitempty"`
	Needed int      `json:"needed"`
}

// Unconfirmed waits for the access points that are up to have every purge so far, and names the others.
func (c *Client) Unconfirmed(ctx context.Context) (names []string, err error) {
	request := Request{Method: http.MethodGet, Path: PathUnconfirmed, Wait: slowWait, Lengthy: true}
	err = c.each(ctx, request, func(resp *http.Response) error { return wire.JSON.Decode(resp, maxAnswerBytes, &names) })
	return names, err
}

// Awaited is zero for an origin that is open.
func (c *Client) Awaited(ctx context.Context) (awaited Awaited, err error) {
	err = c.Call(ctx, wire.JSON, http.MethodGet, PathReopen, nil, &awaited)
	return awaited, err
}

// Reopen has a restored origin do without the access points that it waits for, and gives those.
func (c *Client) Reopen(ctx context.Context) (givenUp Awaited, err error) {
	err = c.Command(ctx, PathReopen, struct{}{}, &givenUp)
	return givenUp, err
}

// Parts are some of the list of what is withheld, as the origin signed them.
type Parts [][]byte

// Bytes gives their size.
func (p Parts) Bytes() (n int) {
	for _, part := range p {
		n += len(part)
	}
	return n
}

// A Return brings a server some parts that it lacks. Only their signatures count, and not who brings them.
type Return struct {
	Parts Parts `cbor:"1,keyasint,omitempty"`
	// Completes is an era. It is the caller's word that it has now handed back all that it knew before that one.
	Completes uint32 `cbor:"2,keyasint,omitempty"`
}

// Grant gives what a look-up allows of the version with a first track.
func (l Lookup) Grant(first chunk.TrackID) withheld.Grant {
	given := l.List
	given.Era = l.Era
	return withheld.Grant{Title: withheld.MarkOf(l.Name), First: first, Given: given, At: l.At}
}

// Withheld gives the parts that follow a version of the list.
func (c *Client) Withheld(ctx context.Context, has withheld.Version) (parts Parts, err error) {
	body, err := wire.CBOR.Marshal(has)
	if err != nil {
		return nil, err
	}
	request := Request{Method: http.MethodPost, Path: PathWithheld, Header: http.Header{"Content-Type": {wire.CBOR.Type}}, Body: [][]byte{body}}
	err = c.each(ctx, request, func(resp *http.Response) error { return wire.CBOR.Decode(resp, MaxListBytes, &parts) })
	return parts, err
}

// Return succeeds once the origin's catalogue holds what the parts withhold.
func (c *Client) Return(ctx context.Context, r Return) error {
	return c.Call(ctx, wire.CBOR, http.MethodPost, PathReturn, r, nil)
}
