package cluster

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
)

// A depot is a folder through which all the access points of one machine fetch chunks and their hashes
// until links are shaped. A thousand of them would otherwise ask the origin a million times, which
// takes a shared machine longer than the drill. They check what they get as always.
type depot struct {
	dir    string
	closed *atomic.Bool
	next   http.RoundTripper
}

func (d *depot) RoundTrip(r *http.Request) (*http.Response, error) {
	lasting := strings.HasPrefix(r.URL.Path, originapi.PathChunks) || strings.HasPrefix(r.URL.Path, originapi.PathTracks)
	if d.closed.Load() || !lasting || r.Header.Get("Range") != "" {
		return d.next.RoundTrip(r)
	}
	path := depotFile(d.dir, r.URL.Path)
	body, err := os.ReadFile(path)
	if err != nil {
		resp, err := d.next.RoundTrip(r)
		if err != nil || resp.StatusCode != http.StatusOK {
			return resp, err
		}
		defer resp.Body.Close()
		if body, err = io.ReadAll(resp.Body); err != nil {
			return nil, err
		}
		if err := d.put(path, body); err != nil {
			return nil, err
		}
	}
	return &http.Response{
		StatusCode: http.StatusOK, Header: http.Header{}, Request: r, ContentLength: int64(len(body)), Body: io.NopCloser(bytes.NewReader(body)),
	}, nil
}

// put lets no other process see half a file.
func (d *depot) put(path string, body []byte) error {
	file, err := os.CreateTemp(d.dir, "new")
	if err != nil {
		return err
	}
	_, err = file.Write(body)
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}

func depotFile(dir, route string) string { return filepath.Join(dir, url.PathEscape(route)) }

// Deposit gives this machine's depot what the origin would for one chunk. Call it before StartAPs.
func (c *Cluster) Deposit(id chunk.ID, described title.Chunk, data []byte) error {
	description, err := wire.CBOR.Marshal(described)
	if err != nil {
		return err
	}
	return errors.Join(
		os.WriteFile(depotFile(c.depot(), fmt.Sprintf("%s%d/%d", originapi.PathTracks, id.Track, id.Index)), description, 0o600),
		os.WriteFile(depotFile(c.depot(), originapi.PathChunks+described.Hash.String()), data, 0o600))
}
