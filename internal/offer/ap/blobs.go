package ap

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"math"
	"net/http"
	"strconv"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/offer/agent"
	"velmora.example/roadside.git/internal/offer/disk"
	"velmora.example/roadside.git/internal/offer/serve"
	"velmora.example/roadside.git/internal/offer/store"
)

const (
	// blobQuota is the disk that the cache may take beside the chunks' quota.
	blobQuota = apapi.MaxBlobBytes
	mostBlobs = 2048
	// promptBytes is the size up to which any blob is too small to be worth pacing.
	promptBytes     = 512 << 10
	mostBlobFetches = 16
	lookupWait      = 5 * time.Second
)

// blobs caches manifests and atlases for tablets, and tracks. They are the spare
// chunks of a store of their own, so they are verified, take no memory, and go in a restart.
type blobs struct {
	store   *store.Store
	writes  diskCalls
	reads   diskCalls
	memory  *blobs                     // nil in that cache itself
	recent  *lru.Cache[chunk.ID, bool] // says of each whether memory would take it
	merged  singleflight.Group
	fetches chan struct{}
	// radio paces the blobs of all tablets together.
	radio *rate.Limiter
}

func openBlobs(path string) (*blobs, error) {
	dir, err := disk.OpenDir(path)
	if err != nil {
		return nil, err
	}
	b, err := newBlobs(dir, blobQuota)
	if err != nil {
		return nil, err
	}
	b.memory, err = openMemoryBlobs()
	return b, err
}

func newBlobs(fs disk.FS, quota int64) (b *blobs, err error) {
	b = &blobs{fetches: make(chan struct{}, mostBlobFetches)}
	b.store, err = openStore(timedWrites{timedReads{fs, &b.reads}, &b.writes}, quota, 0, slog.Default()) // Its index lists nothing that is worth waiting for.
	if err != nil {
		return nil, err
	}
	b.recent, _ = lru.NewWithEvict(mostBlobs, func(id chunk.ID, _ bool) { b.store.Evict(id) }) // The size is valid.
	return b, nil
}

func (b *blobs) open(id chunk.ID) (*store.Reader, error) {
	if b.memory != nil && b.memory.store.Kind(id) != store.Absent {
		return b.memory.open(id)
	}
	if fitsMemory, _ := b.recent.Get(id); fitsMemory {
		return b.openPromptly(id)
	}
	return b.store.Open(id)
}

// put stores a blob that has nowhere else to go.
func (b *blobs) put(c store.Chunk, body io.Reader) error { return b.add(c, body, false) }

// add makes room for a blob, and stores it.
func (b *blobs) add(c store.Chunk, body io.Reader, fitsMemory bool) error {
	for {
		err := b.store.Put(c, store.Spare, body)
		if err == nil {
			b.recent.Add(c.ID, fitsMemory)
		}
		if !errors.Is(err, store.ErrNoRoom) || b.recent.Len() == 0 {
			return err
		}
		b.recent.RemoveOldest()
	}
}

// blobID never has the index 0, which is for tracks.
func blobID(hash title.Hash) chunk.ID {
	return chunk.ID{Track: chunk.TrackID(binary.BigEndian.Uint64(hash[:])), Index: int32(binary.BigEndian.Uint32(hash[8:])&math.MaxInt32) | 1}
}

func (d *Daemon) serveBlob(w http.ResponseWriter, r *http.Request) error {
	hash, err := title.ParseHash(r.PathValue("hash"))
	if err != nil {
		return wire.Errorf(http.StatusBadRequest, "%v", err)
	}
	allowance := d.contacts.blobAllowance(r)
	if !allowance.open.TryAcquire(1) {
		return wire.Errorf(http.StatusTooManyRequests, "a tablet may ask for %d blobs at once", blobsPerTablet)
	}
	defer allowance.open.Release(1)
	reader, cached, err := d.openBlob(r.Context(), hash)
	if err != nil {
		return err
	}
	defer reader.Close()
	if reader.Chunk().Digest != hash {
		return wire.Errorf(http.StatusNotFound, "there is no blob %s", hash)
	}
	head := make([]byte, title.MagicBytes)
	_, err = reader.ReadAt(head, 0)
	mayBeManifest := title.IsManifest(head) || err != nil && !errors.Is(err, io.EOF)
	if cached && mayBeManifest {
		err := d.checkManifest(r, hash)
		if err != nil {
			return passedOn(err)
		}
	}
	if !d.cfg.PromptBlobs {
		w = d.paceBlob(r.Context(), w, allowance, isBulk(head, int64(reader.Chunk().Size)))
	}
	wire.SetType(w, wire.TypeBytes)
	http.ServeContent(w, r, "", time.Time{}, io.NewSectionReader(reader, 0, int64(reader.Chunk().Size)))
	return nil
}

// isBulk reports whether a blob that begins with head can wait its turn, as an atlas can. A viewer waits
// for a manifest, however long the film.
func isBulk(head []byte, size int64) bool { return size > promptBytes && !title.IsManifest(head) }

// openBlob fetches a blob if need be. The fetch outlives the request, for the next tablet's sake.
func (d *Daemon) openBlob(ctx context.Context, hash title.Hash) (reader *store.Reader, cached bool, err error) {
	b, id := d.blobs, blobID(hash)
	reader, err = b.open(id)
	if err == nil {
		return reader, true, nil
	}
	select {
	case <-ctx.Done():
		return nil, false, ctx.Err()
	case fetched := <-b.merged.DoChan(hash.String(), func() (any, error) { return nil, d.fetchBlob(hash) }):
		if fetched.Err != nil {
			return nil, false, passedOn(fetched.Err)
		}
		reader, err = b.open(id)
		return reader, false, err
	}
}

// beginFetch takes one of the places for a download.
func (b *blobs) beginFetch() (leave func(), err error) {
	select {
	case b.fetches <- struct{}{}:
		return func() { <-b.fetches }, nil
	default:
		return nil, errTooManyFetches
	}
}

func (d *Daemon) fetchBlob(hash title.Hash) error {
	b := d.blobs
	leave, err := b.beginFetch()
	if err != nil {
		return err
	}
	defer leave()
	if !d.backhaul.up() {
		return errNoBackhaul
	}
	answered := d.backhaul.expect()
	w := &window{backhaul: d.backhaul, usualTrip: d.cfg.Links.BackhaulRTT}
	ctx, cancel := context.WithCancel(d.life)
	defer cancel()
	resp, err := d.origin.Do(w.fit(ctx), originapi.Request{Method: http.MethodGet, Path: originapi.PathBlobs + hash.String()})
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
	case d.cfg.PromptBlobs:
		return b.put(described, body)
	}
	defer d.claimBackhaul(serve.BulkFill, 0)()
	return b.put(described, &intake{ctx: d.life, body: body, valve: &d.fillValve, piece: backhaulPiece(d.backhaul.rate()), window: w, bulk: true})
}

// lookup passes a title look-up to the origin. The answer is signed, and is never cached.
func (d *Daemon) lookup(w http.ResponseWriter, r *http.Request) error {
	var answer []byte
	err := d.askAsViewer(r.Context(), func(ctx context.Context) (err error) {
		answer, err = d.origin.Lookup(ctx, r.URL.Query().Get("name"), r.URL.Query().Get("nonce"))
		return err
	})
	if err != nil {
		return passedOn(err)
	}
	err = d.stillAViewer(r)
	if err != nil {
		return err
	}
	d.noteLookup(r, answer)
	return writeBytes(w, answer)
}

// askAsViewer puts a tablet's question about a title to the origin, in its turn.
func (d *Daemon) askAsViewer(ctx context.Context, ask func(context.Context) error) error {
	if !d.backhaul.up() {
		return errNoBackhaul
	}
	ctx, cancel := context.WithTimeout(ctx, lookupWait)
	defer cancel()
	err := d.lookups.Enter(ctx)
	if err != nil {
		return err
	}
	defer d.lookups.Leave()
	answered := d.backhaul.expect()
	err = ask(ctx)
	answered(err)
	return err
}

func (d *Daemon) atlasDigest(*http.Request) (digest title.Hash, err error) {
	d.withAgent(func(a *agent.Agent) { digest = title.Hash(a.Atlas()) })
	if digest == (title.Hash{}) {
		return digest, wire.Errorf(http.StatusNotFound, "the origin has named no atlas yet")
	}
	return digest, nil
}

func writeBytes(w http.ResponseWriter, b []byte) error {
	wire.SetType(w, wire.TypeBytes)
	w.Header().Set("Content-Length", strconv.Itoa(len(b)))
	_, _ = w.Write(b) // The tablet may be gone.
	return nil
}

// passedOn keeps the origin's own refusal, and makes any other failure a 503. So it does a refusal of this
// access point's credential, which a tablet would take for one of its own.
func passedOn(err error) error {
	if refusesCredential(err) {
		return wire.Errorf(http.StatusServiceUnavailable, "the origin refuses this access point: %v", err)
	}
	if wire.Status(err) != 0 {
		return err
	}
	return wire.Errorf(http.StatusServiceUnavailable, "%v", err)
}
