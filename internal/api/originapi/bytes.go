package originapi

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/pacing"
)

// Chunk fetches a whole chunk, and checks it.
func (c *Client) Chunk(ctx context.Context, want title.Chunk) ([]byte, error) {
	return c.read(ctx, Request{Method: http.MethodGet, Path: PathChunks + want.Hash.String(), Lengthy: true}, int64(want.Size), want.Verify)
}

// OpenChunk streams a chunk from the given offset to its end. The reader gives exactly that many
// bytes or an error, and the caller must check the hash of the whole.
func (c *Client) OpenChunk(ctx context.Context, want title.Chunk, offset int64, grounds Grounds) (io.ReadCloser, error) {
	body, _, err := c.OpenPaced(ctx, want, offset, grounds, pacing.News{})
	return body, err
}

// OpenPaced is OpenChunk for a tablet on cellular, which tells its news and is given a horizon.
func (c *Client) OpenPaced(ctx context.Context, want title.Chunk, offset int64, grounds Grounds, news pacing.News) (body io.ReadCloser, horizon float64, err error) {
	request := grounds.Request(PathChunks + want.Hash.String())
	request.Lengthy = true // A node that only serves may have to fetch it first.
	writeNews(request.Header, news)
	var wantRange string
	if offset > 0 {
		request.Header.Set("Range", fmt.Sprintf("bytes=%d-", offset))
		wantRange = fmt.Sprintf("bytes %d-%d/%d", offset, want.Size-1, want.Size)
	}
	err = c.each(ctx, request, func(resp *http.Response) error {
		if got := resp.Header.Get("Content-Range"); got != wantRange || resp.ContentLength != int64(want.Size)-offset {
			resp.Body.Close()
			return fmt.Errorf("asked for chunk %s from byte %d of %d, and got %d bytes with the range %q",
				want.Hash, offset, want.Size, resp.ContentLength, got)
		}
		body, horizon = resp.Body, readHorizon(resp.Header)
		return nil
	})
	return body, horizon, err
}

// ParameterOutline in the query for a manifest lets the origin answer with its title.Outline.
const ParameterOutline = "outline"

// Blob fetches a manifest, a placement or a flow model by its digest, and checks it.
func (c *Client) Blob(ctx context.Context, digest title.Hash) ([]byte, error) {
	return c.Object(ctx, PathBlobs, digest)
}

// Object fetches what a route has under a digest, and checks it.
func (c *Client) Object(ctx context.Context, route string, digest title.Hash) ([]byte, error) {
	return c.read(ctx, Request{Method: http.MethodGet, Path: route + digest.String(), Lengthy: true}, title.MaxBatchBytes,
		func(data []byte) error { return title.Verify(title.Object{Hash: digest, Data: data}) })
}

// Borrow is Object for a node that only serves, whose reads would fill one voting node's link. It spreads
// them over all, and writes to seen each part as it comes, checked or not.
func (c *Client) Borrow(ctx context.Context, route string, digest title.Hash, seen io.Writer) (data []byte, err error) {
	err = c.spreadOut(ctx, Request{Method: http.MethodGet, Path: route + digest.String()}, wire.PathReady, func(resp *http.Response) (err error) {
		defer resp.Body.Close()
		data, err = wire.ReadAll(io.TeeReader(resp.Body, seen), resp.ContentLength, title.MaxBatchBytes)
		if err != nil {
			return err
		}
		return title.Verify(title.Object{Hash: digest, Data: data})
	})
	if err != nil {
		return nil, err
	}
	return data, nil
}

// Manifest fetches, checks and decodes a manifest.
func (c *Client) Manifest(ctx context.Context, digest title.Hash) (*title.Manifest, error) {
	encoded, err := c.Blob(ctx, digest)
	if err != nil {
		return nil, err
	}
	return title.Decode(encoded)
}

// Track fetches and checks a track of any version that has not been purged. An unknown ID is a 404, and so for a tablet is one that is not open.
func (c *Client) Track(ctx context.Context, id chunk.TrackID) (*title.Track, error) {
	return c.track(ctx, id, 0)
}

// TrackSoon is Track for a caller in a hurry. It first gives each node only a short wait, and the usual one
// if none has answered in that.
func (c *Client) TrackSoon(ctx context.Context, id chunk.TrackID, wait time.Duration) (*title.Track, error) {
	track, err := c.track(ctx, id, wait)
	if err == nil || final(err) || wire.Overloaded(err) || ctx.Err() != nil {
		return track, err
	}
	return c.Track(ctx, id)
}

func (c *Client) track(ctx context.Context, id chunk.TrackID, wait time.Duration) (track *title.Track, err error) {
	request := Grounds{KeepsEmbargoes: true}.Request(PathTracks + strconv.FormatUint(uint64(id), 10))
	request.Wait = wait
	_, err = c.read(ctx, request, title.MaxManifestBytes, func(encoded []byte) (err error) {
		track, err = title.DecodeTrack(id, encoded)
		return err
	})
	return track, err
}

// Describe gives one chunk's hash and size, without the rest of its track. An unknown chunk is a 404.
func (c *Client) Describe(ctx context.Context, id chunk.ID) (title.Chunk, error) {
	return c.describe(ctx, id, Grounds{KeepsEmbargoes: true})
}

// DescribeFor is Describe for a view.
func (c *Client) DescribeFor(ctx context.Context, id chunk.ID, pass Pass) (title.Chunk, error) {
	return c.describe(ctx, id, Grounds{Pass: pass})
}

func (c *Client) describe(ctx context.Context, id chunk.ID, grounds Grounds) (described title.Chunk, err error) {
	request := grounds.Request(fmt.Sprintf("%s%d/%d", PathTracks, id.Track, id.Index))
	err = c.each(ctx, request, func(resp *http.Response) error { return wire.CBOR.Decode(resp, maxAnswerBytes, &described) })
	return described, err
}
