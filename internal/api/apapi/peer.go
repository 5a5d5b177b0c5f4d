package apapi

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/bidding"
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

// Free asks whether a neighbour would now send a chunk for viewers, at no less than so many bytes a second.
// One that would not gives a Refusal.
func (p Peers) Free(ctx context.Context, address string, id chunk.ID, least float64) error {
	resp, err := p.do(ctx, http.MethodHead, address, relayPath(id, least), nil)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	err = cmp.Or(refusalIn(resp.Header), wire.Check(resp))
	if err != nil && resp.Header.Get(headerSwamped) != "" {
		return errors.Join(err, ErrSwamped)
	}
	return err
}

// ErrSwamped comes with the Refusal of a neighbour that too many are asking.
var ErrSwamped = errors.New("the neighbour asks to be spared")

const headerSwamped = "Roadside-Swamped"

// TellSwamped puts that in an answer.
func TellSwamped(w http.ResponseWriter) { w.Header().Set(headerSwamped, "1") }

// headerRate has the bytes a second at which a neighbour sends a relay.
const headerRate = "Roadside-Rate"

// TellRate puts that rate in an answer.
func TellRate(w http.ResponseWriter, rate float64) {
	w.Header().Set(headerRate, strconv.FormatInt(int64(rate), 10))
}

// Relayed is the bytes that a neighbour sends. Rate is the bytes a second that it has for them, or 0 if it does not say.
type Relayed struct {
	io.ReadCloser
	Rate float64
}

// Relay asks on those terms for the bytes from an offset to the end of a chunk of the given size. The
// caller must verify the whole.
func (p Peers) Relay(ctx context.Context, address string, id chunk.ID, least float64, from, size int64) (*Relayed, error) {
	r, err := peerRequest(ctx, http.MethodGet, address, relayPath(id, least), nil)
	if err != nil {
		return nil, err
	}
	if from > 0 {
		r.Header.Set("Range", fmt.Sprintf("bytes=%d-", from))
	}
	resp, err := p.Transport.RoundTrip(r)
	if err != nil {
		return nil, err
	}
	err = checkChunk(resp, from)
	if err != nil {
		return nil, err
	}
	if resp.ContentLength != size-from {
		_ = resp.Body.Close()
		return nil, fmt.Errorf("asked for %d bytes of a chunk, and was offered %d", size-from, resp.ContentLength)
	}
	rate, err := strconv.ParseUint(resp.Header.Get(headerRate), 10, 63)
	if err != nil || float64(rate) < least { // It would have refused.
		rate = 0
	}
	return &Relayed{resp.Body, float64(rate)}, nil
}

func relayPath(id chunk.ID, least float64) string {
	return chunkPath(PathPeerRelay, id) + "?least=" + strconv.FormatInt(int64(least), 10)
}

// ReadRelayRequest parses what Free and Relay send.
func ReadRelayRequest(r *http.Request) (c ChunkRequest, least float64, err error) {
	rate, err := strconv.ParseUint(cmp.Or(r.URL.Query().Get("least"), "0"), 10, 63)
	if err != nil {
		return c, 0, wire.Errorf(http.StatusBadRequest, "least is a whole number of bytes a second")
	}
	c, err = ReadChunkRequest(r)
	return c, float64(rate), err
}

// Alive asks for a sign of life.
func (p Peers) Alive(ctx context.Context, address string) error {
	resp, err := p.do(ctx, http.MethodGet, address, PathAlive, nil)
	if err != nil {
		return err
	}
	return resp.Body.Close()
}

// Manifest opens the encoded SignedManifest that has a track, which the caller must check.
func (p Peers) Manifest(ctx context.Context, address string, track chunk.TrackID) (io.ReadCloser, error) {
	return p.open(ctx, address, chunkPath(PathPeerManifest, chunk.ID{Track: track}))
}

func (p Peers) open(ctx context.Context, address, path string) (io.ReadCloser, error) {
	resp, err := p.do(ctx, http.MethodGet, address, path, nil)
	if err != nil {
		return nil, err
	}
	err = cmp.Or(refusalIn(resp.Header), wire.Check(resp))
	if err != nil {
		_ = resp.Body.Close()
		return nil, err
	}
	return resp.Body, nil
}

// Stage forwards a tablet's staging request.
func (p Peers) Stage(ctx context.Context, address string, s Stage) (staged bidding.Staged, err error) {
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
	r, err := peerRequest(ctx, method, address, path, body)
	if err != nil {
		return nil, err
	}
	return p.Transport.RoundTrip(r)
}

func peerRequest(ctx context.Context, method, address, path string, body []byte) (*http.Request, error) {
	r, err := http.NewRequestWithContext(ctx, method, wire.URLOf(address)+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	r.Header.Set(originapi.HeaderKeepsEmbargoes, "1")
	r.Header["Idempotency-Key"] = nil // Lets the transport try again if an idle connection had closed.
	return r, nil
}
