package originapi

import (
	"context"
	"net"
	"net/http"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
)

// Paths for the rotation of keys. Access points answer the first two as well, and neither needs a credential.
const (
	PathKeys    = "/v1/keys"         // GET: the steps so far, as CBOR
	PathRenew   = "/v1/keys/renew"   // POST a certificate, as CBOR: the same under the keys in use
	PathHolders = "/v1/keys/holders" // GET, for operators: []Holder
	PathRevoked = "/v1/keys/revoked" // GET, for operators: trust.RevocationList
	PathVouch   = "/v1/keys/vouch"   // POST, for operators: Vouched
)

// Limits on the bodies of those.
const (
	MaxStepsBytes       = 1 << 20
	MaxCertificateBytes = 4 << 10
)

// Holder is a credential that is on record and not revoked, and the step of the keys that it last asked for.
type Holder struct {
	Subject
	KeyStep trust.Step `json:"key_step"`
}

// Holders lists the credentials that are on record, by subject.
func (c *Client) Holders(ctx context.Context) (holders []Holder, err error) {
	err = c.Call(ctx, wire.JSON, http.MethodGet, PathHolders, nil, &holders)
	return holders, err
}

// Revoked gives the whole list of revocations, as the origin has sealed it.
func (c *Client) Revoked(ctx context.Context) (list trust.RevocationList, err error) {
	err = c.Call(ctx, wire.JSON, http.MethodGet, PathRevoked, nil, &list)
	return list, err
}

// Vouched says whether the origin had been waiting for that.
type Vouched struct {
	WasAwaited bool `json:"was_awaited"`
}

// Vouch has a restored origin renew the credentials on record, though it may have lost revocations that a retired key signed.
func (c *Client) Vouch(ctx context.Context) (answer Vouched, err error) {
	err = c.Command(ctx, PathVouch, struct{}{}, &answer)
	return answer, err
}

// Greet shakes hands with a node, which tells the client's bundle of any later keys.
func (c *Client) Greet(ctx context.Context) error {
	return c.Call(ctx, wire.JSON, http.MethodGet, wire.PathHealth, nil, nil)
}

// Steps implements trust.Source.
func (c *Client) Steps(ctx context.Context, take func([]trust.Signed) error) error {
	unchecked := New(c.URLs, trust.Unchecked{}, Options{Dial: c.transport.DialContext})
	defer unchecked.Close()
	return exchange(ctx, unchecked, Request{Method: http.MethodGet, Path: PathKeys}, MaxStepsBytes, take)
}

// Renew implements trust.Source.
func (c *Client) Renew(ctx context.Context, certificate []byte, take func([]byte) error) error {
	body, err := wire.CBOR.Marshal(certificate)
	if err != nil {
		return err
	}
	request := Request{Method: http.MethodPost, Path: PathRenew, Body: net.Buffers{body}, Wait: quickWait}
	return exchange(ctx, c, request, MaxCertificateBytes, take)
}

// exchange goes round the nodes until take accepts an answer.
func exchange[T any](ctx context.Context, c *Client, request Request, limit int64, take func(T) error) error {
	return c.rounds(ctx, request, func(resp *http.Response) error {
		var answer T
		err := wire.CBOR.Decode(resp, limit, &answer)
		if err != nil {
			return err
		}
		return take(answer)
	})
}

// each is rounds, again if a failure may have come from the client's keys being behind. A daemon's follower hears of a
// rotation in the same handshake, and may catch up at any moment of the call.
func (c *Client) each(ctx context.Context, request Request, use func(*http.Response) error) error {
	request = request.named(ctx)
	if c.keys == nil {
		return c.rounds(ctx, request, use)
	}
	for isCaughtUp, isAfresh := false, false; ; {
		step := c.keys.Step()
		err := c.rounds(ctx, request, use)
		switch {
		case err == nil:
			return nil
		case !isCaughtUp && (c.keys.Behind() || c.keys.Step() != step):
			isCaughtUp, err = true, c.keys.CatchUp(ctx, c)
			if err != nil {
				return err
			}
			c.Close()
		case !isAfresh && wire.Status(err) == http.StatusUnauthorized: // It may have resumed the session in which it was renewed.
			isAfresh = true
		default:
			return err
		}
	}
}

// startAfresh follows a 401. A connection or a TLS session from before a renewal would go on showing no credential.
func (c *Client) startAfresh() {
	if c.transport == nil { // It borrows its connections, and their owner sees to them.
		return
	}
	config := c.transport.TLSClientConfig
	if config.ClientSessionCache != nil {
		config.ClientSessionCache.Put(config.ServerName, nil)
	}
	c.transport.CloseIdleConnections()
}
