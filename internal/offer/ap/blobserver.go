package ap

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/offer/agent"
	"velmora.example/roadside.git/internal/offer/serve"
	"velmora.example/roadside.git/internal/offer/store"
)

// A blobServer gives tablets manifests, cards and atlases, from the cache or the origin.
type blobServer struct {
	*env
	upstream *upstream
	contacts *contacts
	embargo  *embargo
	blobs    *blobs
	filler   *filler
}

// serveBlob gives a cached part of a title only on the origin's word, unless a pass has cleared the request.
func (s *blobServer) serveBlob(w http.ResponseWriter, r *http.Request, cleared originapi.Pass) error {
	hash, err := title.ParseHash(r.PathValue("hash"))
	if err != nil {
		return wire.Errorf(http.StatusBadRequest, "%v", err)
	}
	allowance := s.contacts.blobAllowance(r)
	if !allowance.open.TryAcquire(1) {
		return wire.Errorf(http.StatusTooManyRequests, "a tablet may ask for %d blobs at once", blobsPerTablet)
	}
	defer allowance.open.Release(1)
	reader, cached, err := s.openBlob(r.Context(), hash, cleared)
	if err != nil {
		return err
	}
	defer reader.Close()
	if reader.Chunk().Digest != hash {
		return wire.Errorf(http.StatusNotFound, "there is no blob %s", hash)
	}
	head := make([]byte, title.MagicBytes)
	_, err = reader.ReadAt(head, 0)
	mayBeOfTitle := title.IsManifest(head) || title.IsCard(head) || err != nil && !errors.Is(err, io.EOF)
	if cached && mayBeOfTitle && cleared == nil {
		err := s.embargo.checkCached(r, hash)
		if err != nil {
			return passedOn(err)
		}
	}
	if !s.cfg.PromptBlobs {
		w = s.paceBlob(r.Context(), w, allowance, isBulk(head, int64(reader.Chunk().Size)))
	}
	wire.SetType(w, wire.TypeBytes)
	http.ServeContent(w, r, "", time.Time{}, io.NewSectionReader(reader, 0, int64(reader.Chunk().Size)))
	return nil
}

// isBulk reports whether a blob that begins with head can wait its turn, as an atlas can. A viewer waits
// for a manifest, however long the film.
func isBulk(head []byte, size int64) bool { return size > promptBytes && !title.IsManifest(head) }

// openBlob fetches a blob if need be. The fetch outlives the request, for the next tablet's sake.
// One with a pass is shared only by requests that have been cleared. A shared one counts as cached, since the
// origin may have answered it before this request came.
func (s *blobServer) openBlob(ctx context.Context, hash title.Hash, cleared originapi.Pass) (reader *store.Reader, cached bool, err error) {
	b, id := s.blobs, blobID(hash)
	reader, err = b.open(id)
	if err == nil {
		return reader, true, nil
	}
	key := fmt.Sprint(hash, cleared != nil)
	select {
	case <-ctx.Done():
		return nil, false, ctx.Err()
	case fetched := <-b.merged.DoChan(key, func() (any, error) { return nil, s.fetchBlob(hash, cleared) }):
		if fetched.Err != nil {
			return nil, false, passedOn(fetched.Err)
		}
		reader, err = b.open(id)
		return reader, fetched.Shared, err
	}
}

func (s *blobServer) fetchBlob(hash title.Hash, pass originapi.Pass) error {
	b := s.blobs
	leave, err := b.beginFetch()
	if err != nil {
		return err
	}
	defer leave()
	if !s.upstream.backhaul.up() {
		return errNoBackhaul
	}
	answered := s.upstream.backhaul.expect()
	in := s.upstream.backhaul.fillIntake(s.life)
	defer in.end()
	resp, err := s.upstream.origin.Do(in.follow(s.life), originapi.Grounds{Pass: pass}.Request(originapi.PathBlobs+hash.String()))
	if answered(err); err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.ContentLength > blobQuota {
		return wire.ErrTooLarge
	}
	described := store.Chunk{ID: blobID(hash), Size: int32(resp.ContentLength), Digest: hash}
	body := bufio.NewReaderSize(resp.Body, title.MagicBytes)
	head, _ := body.Peek(title.MagicBytes) // A body that ends early fails its hash.
	switch {
	case !isBulk(head, resp.ContentLength):
		return b.keep(described, body)
	case s.cfg.PromptBlobs:
		return b.put(described, body)
	}
	defer s.filler.claimBackhaul(serve.BulkFill, 0)()
	in.begin(body, duty.Origin, s.upstream.backhaul.rate())
	return b.put(described, in)
}

func (s *blobServer) atlasDigest(*http.Request) (digest title.Hash, err error) {
	s.upstream.withAgent(func(a *agent.Agent) { digest = title.Hash(a.Atlas()) })
	if digest == (title.Hash{}) {
		return digest, wire.Errorf(http.StatusNotFound, "the origin has named no atlas yet")
	}
	return digest, nil
}
