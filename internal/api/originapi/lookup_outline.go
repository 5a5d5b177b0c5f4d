package originapi

import (
	"context"
	"encoding/base64"
	"errors"
	"io"
	"net/http"
	"net/url"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
)

// headerLookup has the answer to a lookup whose body is the title's outline, as unpadded base64url.
const headerLookup = "Roadside-Lookup"

// LookupWithOutline is Lookup, and spares the round trip for the manifest by ParameterOutline. The caller closes that body.
// It is nil if the node gave only the answer, as it does for a title that is not live.
func (c *Client) LookupWithOutline(ctx context.Context, name, nonce string) (answer []byte, outline io.ReadCloser, err error) {
	query := url.Values{"name": {name}, "nonce": {nonce}, ParameterOutline: {""}}
	resp, err := c.Do(ctx, Request{Method: http.MethodGet, Path: PathLookup + "?" + query.Encode()})
	if err != nil {
		return nil, nil, err
	}
	if resp.Header.Get(headerLookup) == "" {
		defer resp.Body.Close()
		answer, err = wire.ReadAll(resp.Body, resp.ContentLength, MaxLookupBytes)
		return answer, nil, err
	}
	answer, err = base64.RawURLEncoding.DecodeString(resp.Header.Get(headerLookup))
	if err != nil {
		return nil, nil, errors.Join(err, resp.Body.Close())
	}
	return answer, resp.Body, nil
}

// ServeWithOutline answers LookupWithOutline.
func ServeWithOutline(w http.ResponseWriter, r *http.Request, answer []byte, outline io.ReadSeeker) {
	w.Header().Set(headerLookup, base64.RawURLEncoding.EncodeToString(answer))
	w.Header().Set("Content-Type", wire.TypeBytes)
	http.ServeContent(w, r, "", time.Time{}, outline)
}
