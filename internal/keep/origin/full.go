package origin

import (
	"context"
	"io"
	"net/http"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/media/title"
)

// fullDiskHandler answers while a full disk keeps etcd stopped. Bytes that match their hash are
// right with no catalogue, so it serves those to callers who need no word that their title is open. It never
// says that it lacks something, since the node may be behind.
func (n *Node) fullDiskHandler() http.Handler {
	from := func(open func(*http.Request, title.Hash) (io.ReadSeekCloser, error)) wire.Handler {
		return func(w http.ResponseWriter, r *http.Request) error {
			return serveObject(w, r, func(_ context.Context, hash title.Hash) (io.ReadSeekCloser, error) {
				reader, err := open(r, hash)
				if err != nil {
					return nil, n.notReady()
				}
				return reader, nil
			})
		}
	}
	mux := http.NewServeMux()
	n.titles.FetchRoute(mux, n.peersOnly)
	n.blobs.FetchRoute(mux, n.peersOnly)
	mux.Handle("GET "+originapi.PathChunks+"{hash}", n.confirmedViewers(from(n.openUnlistedChunk)))
	mux.Handle("GET "+originapi.PathBlobs+"{hash}", n.confirmedViewers(from(n.openUnlistedBlob)))
	mux.Handle("/", wire.Handler(func(_ http.ResponseWriter, r *http.Request) error {
		if r.Method == http.MethodGet {
			return n.notReady()
		}
		return wire.Errorf(http.StatusInsufficientStorage, "%v", n.notReady())
	}))
	return mux
}

func (n *Node) openUnlistedChunk(r *http.Request, hash title.Hash) (io.ReadSeekCloser, error) {
	err := n.checkChunkAlone(r, hash)
	if err != nil {
		return nil, err
	}
	return n.chunks.openChunk(r.Context(), hash)
}

// openUnlistedBlob has no catalogue to tell a manifest from a chunk, so it goes by the bytes. Nor can it tell whether
// a manifest is open, so a viewer needs its pass.
func (n *Node) openUnlistedBlob(r *http.Request, hash title.Hash) (io.ReadSeekCloser, error) {
	ctx := r.Context()
	who, err := readerOf(r, &n.guard)
	if err != nil {
		return nil, err
	}
	passed, hasPass := n.passedManifest(ctx, who)
	mayHave := who.isStaff || hasPass && passed == hash
	if !mayHave {
		return n.gates.read(ctx, n.blobs, hash)
	}
	encoded, err := blob.ReadAll(n.chunks.openChunk(ctx, hash))
	if err != nil {
		return n.gates.read(ctx, n.blobs, hash)
	}
	_, err = title.Decode(encoded)
	return blob.InMemory(encoded), err
}
