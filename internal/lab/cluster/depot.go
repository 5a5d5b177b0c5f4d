package cluster

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"

	"velmora.example/roadside.git/internal/api/originapi"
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
	path := filepath.Join(d.dir, url.PathEscape(r.URL.Path))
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
