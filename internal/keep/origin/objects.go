package origin

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strconv"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/routes"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/keep/origin/replica"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
)

// objectServer sends chunks, blobs and tracks to those who may have them.
type objectServer struct {
	catalogue   *catalogue.Catalogue
	gates       *gates
	guard       *wire.Guard
	hooks       *Hooks
	titles      *replica.Shelf
	access      *accessControl
	blobStore   *blobStore
	commands    *commandRunner
	listMaker   *listMaker
	manifests   *manifestReader
	syncer      *mirrorSync
	pacer       *cellularPacer
	openChunk   func(ctx context.Context, hash title.Hash) (io.ReadSeekCloser, error)
	refuseProbe func(r *http.Request) error
}

func (s *objectServer) serveChunk(w http.ResponseWriter, r *http.Request) error {
	if err := s.refuseProbe(r); err != nil {
		return err
	}
	caller, _ := trust.Peer(r.TLS) // An open catalogue has callers with no name.
	s.hooks.nameServers(w, caller)
	s.pacer.answer(w, r)
	return serveObject(w, r, func(ctx context.Context, hash title.Hash) (io.ReadSeekCloser, error) {
		err := s.access.checkChunk(r, hash)
		if err != nil {
			return nil, err
		}
		reader, err := s.openChunk(ctx, hash)
		mayBeUnread := errors.Is(err, blob.ErrNotFound) && blob.MayPass(err)
		if mayBeUnread && s.manifests.isInNoVersion(r, hash) {
			return nil, blob.ErrNotFound
		}
		return reader, err
	})
}

// serveBlob looks on both shelves, since manifests are kept with their chunks. It serves no chunk,
// since an access point passes blobs on with no admission.
func (s *objectServer) serveBlob(w http.ResponseWriter, r *http.Request) error {
	return serveObject(w, r, func(ctx context.Context, hash title.Hash) (io.ReadSeekCloser, error) {
		stockList := s.findStockList(hash)
		if stockList != nil {
			return blob.InMemory(stockList), nil
		}
		if s.blobStore.shelfOfBlob(hash) == nil && s.syncer.syncAlone(ctx, s.catalogue.Library.KeyOf(originapi.ListName)) {
			if list, err := s.listMaker.findList(ctx, hash); err == nil {
				return blob.InMemory(list), nil
			}
		}
		if s.blobStore.shelfOfBlob(hash) == nil { // The mirror may be a moment behind.
			err := s.gates.askEtcd(ctx, s.catalogue.Sync)
			if err != nil {
				return nil, err
			}
		}
		shelf := s.blobStore.shelfOfBlob(hash)
		if shelf == nil {
			list, err := s.listMaker.findList(ctx, hash)
			return blob.InMemory(list), err
		}
		if shelf == s.titles {
			return s.access.openManifest(r, hash)
		}
		return s.gates.read(ctx, shelf, hash)
	})
}

func serveObject(w http.ResponseWriter, r *http.Request, open func(context.Context, title.Hash) (io.ReadSeekCloser, error)) error {
	hash, err := title.ParseHash(r.PathValue("hash"))
	if err != nil {
		return wire.Errorf(http.StatusBadRequest, "%v", err)
	}
	reader, err := open(r.Context(), hash)
	if errors.Is(err, blob.ErrNotFound) && !blob.MayPass(err) {
		return wire.Errorf(http.StatusNotFound, "the origin has no object %s", hash)
	} else if err != nil {
		return err
	}
	defer reader.Close()
	w.Header().Set("ETag", `"`+hash.String()+`"`)
	return serveImmutable(w, r, reader)
}

func serveImmutable(w http.ResponseWriter, r *http.Request, content io.ReadSeeker) error {
	err := wire.Hold(r.Context(), blob.MemoryOf(content))
	if err != nil {
		return err
	}
	wire.SetType(w, wire.TypeBytes)
	w.Header().Set("Cache-Control", "max-age=31536000, immutable")
	http.ServeContent(w, r, "", time.Time{}, content)
	return nil
}

func trackIDIn(r *http.Request) (chunk.TrackID, error) {
	id, err := strconv.ParseUint(r.PathValue("id"), 10, 64)
	if err != nil {
		return 0, wire.Errorf(http.StatusBadRequest, "%.40q is not a track ID", r.PathValue("id"))
	}
	return chunk.TrackID(id), nil
}

func (s *objectServer) serveTrack(w http.ResponseWriter, r *http.Request) error {
	track, err := s.access.trackIn(r)
	if err != nil {
		return err
	}
	return serveImmutable(w, r, blob.InMemory(track.Encode()))
}

func (s *objectServer) describeChunk(r *http.Request) (title.Chunk, error) {
	track, err := s.access.trackIn(r)
	if err != nil {
		return title.Chunk{}, err
	}
	index, err := strconv.Atoi(r.PathValue("index"))
	if err != nil || index < 0 || index >= len(track.Chunks) {
		return title.Chunk{}, wire.Errorf(http.StatusNotFound, "track %d has no chunk %.40q", track.ID, r.PathValue("index"))
	}
	return track.Chunks[index], nil
}

// serveDownload sends those of the chunks that serveChunk would.
func (s *objectServer) serveDownload(w http.ResponseWriter, r *http.Request) error {
	var hashes []title.Hash
	err := wire.JSON.Read(r, listBytes, &hashes)
	if err != nil {
		return err
	}
	err = s.commands.Confirm(r.Context(), nil) // The body may have taken long.
	if err != nil {
		return err
	}
	wire.SetType(w, wire.TypeBytes)
	for _, hash := range hashes {
		refusal := routes.Download.Check(s.guard, r)
		if refusal != nil || r.Context().Err() != nil {
			break
		}
		if s.access.checkChunk(r, hash) != nil {
			continue
		}
		if data, err := blob.ReadAll(s.openChunk(r.Context(), hash)); err == nil {
			parts := title.EncodeBatch([]title.Object{{Hash: hash, Data: data}})
			_, _ = parts.WriteTo(w) // A failure ends the request's context.
		}
	}
	return nil
}
