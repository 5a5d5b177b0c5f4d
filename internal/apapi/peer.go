package apapi

import (
	"bytes"
	"context"
	"io"
	"net/http"

	"velmora.example/roadside.git/internal/chunk"
	"velmora.example/roadside.git/internal/serve"
	"velmora.example/roadside.git/internal/wire"
)

// Peers is an access point's client for the others. Its transport presents the credential.
type Peers struct{ Transport http.RoundTripper }

// Chunk asks for a whole stored copy, which the caller must verify. A busy peer gives a Refusal.
func (p Peers) Chunk(ctx context.Context, address string, id chunk.ID) (io.ReadCloser, error) {
	resp, err := p.do(ctx, http.MethodGet, address, chunkPath(PathPeerChunks, id), nil)
	if err == nil {
		err = checkChunk(resp, 0)
	}
	if err != nil {
		return nil, err
	}
	return resp.Body, nil
}

// Stage forwards a tablet's staging request.
func (p Peers) Stage(ctx context.Context, address string, s Stage) (staged serve.Staged, err error) {
	body, err := wire.CBOR.Marshal(s)
	if err != nil {
		return staged, err
	}
	resp, err := p.do(ctx, http.MethodPost, address, PathPeerStage, body)
	if err == nil {
		err = wire.CBOR.Decode(resp, MaxRequestBytes, &staged)
	}
	return staged, err
}

func (p Peers) do(ctx context.Context, method, address, path string, body []byte) (*http.Response, error) {
	r, err := http.NewRequestWithContext(ctx, method, "https://"+address+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	r.Header["Idempotency-Key"] = nil // Lets the transport try again if an idle connection had closed.
	return p.Transport.RoundTrip(r)
}
