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

func (b *blobs) has(id chunk.ID) bool {
	return b.store.Kind(id) != store.Absent || b.memory.store.Kind(id) != store.Absent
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

// beginFetch takes one of the places for a download.
func (b *blobs) beginFetch() (leave func(), err error) {
	select {
	case b.fetches <- struct{}{}:
		return func() { <-b.fetches }, nil
	default:
		return nil, errTooManyFetches
	}
}
