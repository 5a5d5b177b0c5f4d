package apapi

import (
	"context"
	"io"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/title"
)

// PathPeerKept takes a manifest's hash after it, with ".card" for its card.
const PathPeerKept = "/v1/peer/kept/"

// Grant asks the origin for a lease, through this access point.
func (c *Client) Grant(ctx context.Context, ask originapi.LeaseAsk) (grant originapi.Grant, err error) {
	err = c.post(ctx, originapi.PathGrant, ask, &grant, originapi.MaxGrantBytes)
	return grant, err
}

// OpenBlobByPass is OpenBlob for the manifest or the card of a pass's version, and needs no origin.
func (c *Client) OpenBlobByPass(ctx context.Context, pass originapi.Pass, hash title.Hash, from int64) (io.ReadCloser, error) {
	request := originapi.Grounds{Pass: pass}.Request(PathBlobs + hash.String())
	resp, err := c.open(ctx, request.Path, request.Header, from)
	if err != nil {
		return nil, err
	}
	return resp.Body, nil
}

// Kept opens a manifest or a card that a neighbour keeps for leases. The caller must verify it.
func (p Peers) Kept(ctx context.Context, address, item string) (io.ReadCloser, error) {
	return p.open(ctx, address, PathPeerKept+item)
}

// RenewPass has the access point ask the origin for a pass under the key in use.
func (c *Client) RenewPass(ctx context.Context, old originapi.Pass) (originapi.Pass, error) {
	request := originapi.Grounds{Pass: old}.Request(originapi.PathPass)
	resp, err := c.open(ctx, request.Path, request.Header, 0)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	return wire.ReadAll(resp.Body, resp.ContentLength, originapi.MaxLookupBytes)
}
