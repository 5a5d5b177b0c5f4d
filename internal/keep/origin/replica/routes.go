package replica

import (
	"errors"
	"io"
	"net/http"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/origin/peer"
	"velmora.example/roadside.git/internal/media/title"
)

const (
	pathPut    = "/put"
	pathSizes  = "/sizes"
	pathFetch  = "/fetch"
	pathLost   = "/lost"
	pathLosses = "/losses"
	pathList   = "/list"

	queryEvidence = "evidence"

	// maxFetchBytes ends an answer, for an asker that could not know the sizes. It asks again for the rest.
	maxFetchBytes = 256 << 20
)

// Routes adds what other nodes call. Only they may get through protect.
func (s *Shelf) Routes(mux *http.ServeMux, protect func(http.Handler) http.Handler) {
	mux.Handle("POST "+s.path+pathPut, protect(wire.WithProgress(wire.Handler(s.servePut))))
	s.FetchRoute(mux, protect)
	mux.Handle("POST "+s.path+pathLost, protect(wire.Endpoint(wire.CBOR, peer.MaxMessageBytes,
		func(r *http.Request, hash title.Hash) (struct{}, error) { return s.lostHere(r.Context(), hash) })))
	mux.Handle("POST "+s.path+pathLosses, protect(wire.Query(wire.CBOR, s.serveLosses)))
	mux.Handle("POST "+s.path+pathList, protect(wire.Query(wire.CBOR, func(r *http.Request) (listing, error) { return s.listHere(r.Context()) })))
	mux.Handle("POST "+s.path+pathSizes, protect(wire.Endpoint(wire.CBOR, peer.MaxMessageBytes,
		func(r *http.Request, hashes []title.Hash) ([]int64, error) {
			return s.sizesHere(r.Context(), hashes, evidence(r.URL.Query().Get(queryEvidence)))
		})))
}

// FetchRoute adds only the one by which they read copies, which needs no catalogue.
func (s *Shelf) FetchRoute(mux *http.ServeMux, protect func(http.Handler) http.Handler) {
	mux.Handle("POST "+s.path+pathFetch, protect(wire.Handler(s.serveFetch)))
}

func (s *Shelf) servePut(w http.ResponseWriter, r *http.Request) error {
	coming, end := s.Arrivals.begin()
	defer end()
	r.Body = io.NopCloser(io.TeeReader(r.Body, coming)) // The server closes the body.
	defer s.Purges.ended(s.Purges.named(r.URL.Query().Get(queryPurge)))
	batch, err := s.intake.Read(w, r)
	if err != nil {
		return err
	}
	defer batch.Done()
	err = s.Store.Put(r.Context(), batch.Objects)
	if err == nil {
		batch.Recycle()
	} else if errors.Is(err, title.ErrWrongBytes) {
		return wire.Errorf(http.StatusBadRequest, "%v", err)
	}
	return err
}

// serveFetch sends those of the objects that this node has a good copy of. An empty answer says that it has none, so
// it fails if it sends nothing and could not read one.
func (s *Shelf) serveFetch(w http.ResponseWriter, r *http.Request) error {
	var hashes []title.Hash
	if err := wire.CBOR.Read(r, peer.MaxMessageBytes, &hashes); err != nil {
		return err
	}
	w.Header().Set("Content-Type", wire.TypeBytes)
	sent := 0
	var unread error
	for _, hash := range hashes {
		data, err := blob.ReadAll(s.OpenHere(r.Context(), hash))
		if err != nil && !blob.Lost(err) {
			unread = err
		}
		if err != nil {
			continue
		}
		parts := title.EncodeBatch([]title.Object{{Hash: hash, Data: data}})
		if _, err := parts.WriteTo(w); err != nil {
			return nil //nolint:nilerr // The asker has gone.
		}
		if sent += len(data); sent > maxFetchBytes {
			break
		}
	}
	if sent == 0 && unread != nil {
		return wire.Errorf(http.StatusServiceUnavailable, "its copy can't be read: %v", unread)
	}
	return nil
}
