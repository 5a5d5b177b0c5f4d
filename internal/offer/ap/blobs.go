package ap

import (
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"math"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/base/diskcall"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/offer/disk"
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
	store  *store.Store
	writes diskcall.Timer
	// puts guards those of whole blobs that a viewer waits for.
	reads, puts *diskcall.Guard
	memory      *blobs // nil in that cache itself
	recent      *lru.Cache[chunk.ID, struct{}]
	merged      singleflight.Group
	fetches     chan struct{}
	// radio paces the blobs of all tablets together.
	radio *rate.Limiter
}

func openBlobs(path string) (*blobs, error) {
	open := func() (*blobs, error) { return openDiskBlobs(path) }
	b, err := diskcall.Get(diskcall.NewGuard(2*hangLimit, 1), path, open, func(late *blobs) { _ = late.store.Close() })
	if err != nil {
		slog.Error("until the next start, only small manifests are served, from memory", "error", err)
		b, err = openMemoryBlobs()
	}
	if err != nil {
		return nil, err
	}
	b.memory, err = openMemoryBlobs()
	return b, err
}

func openDiskBlobs(path string) (*blobs, error) {
	dir, err := disk.OpenDir(path)
	if err != nil {
		return nil, err
	}
	return newBlobs(dir, blobQuota)
}

func newBlobs(fs disk.FS, quota int64) (b *blobs, err error) {
	b = &blobs{fetches: make(chan struct{}, mostBlobFetches)}
	b.reads, b.puts = diskcall.NewGuard(blobReadWait, disk.MaxCalls), diskcall.NewGuard(writeWait, mostBlobFetches)
	b.store, err = openStore(timedWrites{guardedReads{fs, b.reads}, &b.writes}, quota, 0, slog.Default()) // Its index lists nothing that is worth waiting for.
	if err != nil {
		return nil, err
	}
	b.recent, _ = lru.NewWithEvict(mostBlobs, func(id chunk.ID, _ struct{}) { b.store.Evict(id) }) // The size is valid.
	return b, nil
}

func (b *blobs) open(id chunk.ID) (*store.Reader, error) {
	if b.memory != nil && b.memory.store.Kind(id) != store.Absent {
		return b.memory.open(id)
	}
	b.recent.Get(id)
	reader, err := b.store.Open(id)
	if err == nil {
		reader.MendTags()
	}
	return reader, err
}

func (b *blobs) has(id chunk.ID) bool {
	return b.store.Kind(id) != store.Absent || b.memory.store.Kind(id) != store.Absent
}

// put makes room for a blob, and stores it. It reads none of the body for a disk that answers nothing.
func (b *blobs) put(c store.Chunk, body io.Reader) error {
	if b.reads.IsShut() || b.writes.Longest() >= hangLimit {
		return diskcall.ErrShut
	}
	for {
		err := b.store.Put(c, store.Spare, body)
		if err == nil {
			b.recent.Add(c.ID, struct{}{})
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

// beginFetch takes one of the places for a download.
func (b *blobs) beginFetch() (leave func(), err error) {
	select {
	case b.fetches <- struct{}{}:
		return func() { <-b.fetches }, nil
	default:
		return nil, errTooManyFetches
	}
}
