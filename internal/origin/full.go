package origin

import (
	"context"
	"io"
	"net/http"

	"velmora.example/roadside.git/internal/origin/replica"
	"velmora.example/roadside.git/internal/originapi"
	"velmora.example/roadside.git/internal/title"
	"velmora.example/roadside.git/internal/wire"
)

// fullDiskHandler answers while a full disk keeps etcd stopped. Bytes that match their hash are
// right with no catalogue, so it serves those. It never says that it lacks something, since the
// node may be behind.
func (n *Node) fullDiskHandler() http.Handler {
	from := func(shelves ...*replica.Shelf) wire.Handler {
		return func(w http.ResponseWriter, r *http.Request) error {
			return serveObject(w, r, func(ctx context.Context, hash title.Hash) (io.ReadSeekCloser, error) {
				for _, shelf := range shelves {
					if reader, err := n.gates.read(ctx, shelf, hash); err == nil {
						return reader, nil
					}
				}
				return nil, n.notReady()
			})
		}
	}
	mux := http.NewServeMux()
	mux.Handle("GET "+originapi.PathChunks+"{hash}", from(n.titles))
	mux.Handle("GET "+originapi.PathBlobs+"{hash}", from(n.titles, n.blobs))
	mux.Handle("/", wire.Handler(func(_ http.ResponseWriter, r *http.Request) error {
		if r.Method == http.MethodGet {
			return n.notReady()
		}
		return wire.Errorf(http.StatusInsufficientStorage, "%v", n.notReady())
	}))
	return mux
}
