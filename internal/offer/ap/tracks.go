package ap

import (
	"bytes"
	"context"
	"errors"
	"math"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/diskcall"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/offer/store"
)

const (
	// cachedHashes bounds the tracks in memory, by their chunks. Each takes 40 bytes. Others
	// are kept with the blobs.
	cachedHashes = 16_000
	// mostTrackFetches bounds what tablets can make an access point ask the origin at once.
	mostTrackFetches = 32
	trackWait        = 20 * time.Second
	// tableWait is how long a request waits for the track table. It can do without: its chunk then comes from the origin.
	tableWait      = 500 * time.Millisecond
	mostTableReads = 4
)

var (
	errNotInCatalogue = errors.New("the catalogue has no such chunk")
	errNoBackhaul     = errors.New("the origin can't be reached")
	errTooManyFetches = errors.New("too many fetches are under way")
)

// tracks keeps the hashes of the tracks that were last used. They come only on the origin's word, so
// nothing outside the catalogue is ever pulled, and no peer's word counts.
type tracks struct {
	*env
	upstream  *upstream
	blobs     *blobs
	manifests *manifests
	// locator is that of the map of holders, once one has come.
	locator    atomic.Pointer[placement.Locator]
	tableReads *diskcall.Guard

	mu       sync.Mutex
	recent   *simplelru.LRU[chunk.TrackID, *trackFetch]
	hashes   int
	fetching map[chunk.TrackID]*trackFetch
}

type trackFetch struct {
	done   chan struct{}
	cancel context.CancelFunc
	track  *title.Track
	err    error
}

func newTracks(m *manifests) *tracks {
	t := &tracks{env: m.env, upstream: m.upstream, blobs: m.blobs, manifests: m, fetching: map[chunk.TrackID]*trackFetch{}}
	t.tableReads = diskcall.NewGuard(tableWait, mostTableReads)
	t.recent, _ = simplelru.NewLRU(math.MaxInt32, func(_ chunk.TrackID, f *trackFetch) { t.hashes -= len(f.track.Chunks) }) // The size is valid.
	return t
}

// prefetch gets a track on its way, so that a request to relay from it need not wait.
func (t *tracks) prefetch(id chunk.TrackID) { _, _ = t.fetchTrack(id) }

func (t *tracks) fetchTrack(id chunk.TrackID) (*trackFetch, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if f, ok := t.recent.Get(id); ok {
		return f, nil
	}
	switch {
	case t.fetching[id] != nil:
		return t.fetching[id], nil
	case len(t.fetching) >= mostTrackFetches:
		return nil, errTooManyFetches
	}
	ctx, cancel := context.WithTimeout(t.life, trackWait)
	f := &trackFetch{done: make(chan struct{}), cancel: cancel}
	t.fetching[id] = f
	go func() {
		defer close(f.done)
		defer cancel()
		f.track, f.err = t.loadTrack(ctx, id)
		t.end(id, f)
	}()
	return f, nil
}

// readWhole reads a blob, and closes it.
func readWhole(reader *store.Reader) ([]byte, error) {
	defer reader.Close()
	content := make([]byte, reader.Chunk().Size)
	_, err := reader.ReadAt(content, 0)
	return content, err
}

// loadTrack takes a track from the disk, or else learns it and keeps it there.
func (t *tracks) loadTrack(ctx context.Context, id chunk.TrackID) (*title.Track, error) {
	key := chunk.ID{Track: id}
	if reader, err := t.blobs.open(key); err == nil {
		stored, err := readWhole(reader)
		if err == nil {
			return title.DecodeTrack(id, stored)
		}
	}
	track, err := t.learnTrack(ctx, id)
	if err != nil {
		return nil, err
	}
	encoded := track.Encode()
	_ = t.blobs.keep(store.Chunk{ID: key, Size: int32(len(encoded)), Digest: title.Sum(encoded)}, bytes.NewReader(encoded)) // It is only a cache.
	return track, nil
}

// learnTrack takes a track from a signed manifest, or else from the origin.
func (t *tracks) learnTrack(ctx context.Context, id chunk.TrackID) (*title.Track, error) {
	if t.manifests.signed.Contains(id) {
		return t.manifests.signedTrack(id)
	}
	if !t.upstream.backhaul.up() {
		return nil, errNoBackhaul
	}
	answered := t.upstream.backhaul.expect()
	track, err := t.upstream.origin.TrackSoon(ctx, id, t.upstream.backhaul.nodePatience())
	answered(err)
	if err != nil && t.manifests.signed.Contains(id) { // It came meanwhile.
		return t.manifests.signedTrack(id)
	}
	return track, err
}

// giveUp ends the fetches that wait for an origin which is down.
func (t *tracks) giveUp() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, f := range t.fetching {
		f.cancel()
	}
}

func (t *tracks) end(id chunk.TrackID, f *trackFetch) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if delete(t.fetching, id); f.err != nil {
		return
	}
	t.recent.Add(id, f)
	for t.hashes += len(f.track.Chunks); t.hashes > cachedHashes && t.recent.Len() > 1; {
		t.recent.RemoveOldest()
	}
}

func (t *tracks) track(ctx context.Context, id chunk.TrackID) (*title.Track, error) {
	f, err := t.fetchTrack(id)
	if err != nil {
		return nil, err
	}
	t.locate(id)
	select {
	case <-f.done: // A track that is at hand wins over a deadline that has passed.
	default:
		select {
		case <-f.done:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	if wire.Status(f.err) == http.StatusNotFound {
		return nil, errNotInCatalogue
	}
	return f.track, f.err
}

// describe gives a chunk's size and hash.
func (t *tracks) describe(ctx context.Context, id chunk.ID) (store.Chunk, error) {
	track, err := t.track(ctx, id.Track)
	if err != nil {
		return store.Chunk{}, err
	}
	if int(id.Index) >= len(track.Chunks) {
		return store.Chunk{}, errNotInCatalogue
	}
	c := track.Chunks[id.Index]
	return store.Chunk{ID: id, Size: c.Size, Digest: c.Hash}, nil
}

func whyNotDescribed(err error) bidding.Verdict {
	switch {
	case errors.Is(err, errNotInCatalogue):
		return bidding.NotHeld
	case errors.Is(err, errTooManyFetches), errors.Is(err, context.DeadlineExceeded):
		return bidding.BackhaulBusy
	}
	return bidding.NoBackhaul
}
