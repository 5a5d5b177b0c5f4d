package backup

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/media/title"
)

const (
	defaultPatience = 20 * time.Second
	askAgainAfter   = time.Second
	// After manyRefused objects, a refusal is known to last, and a run no longer waits it out.
	manyRefused = 64
)

var errGivenUp = errors.New("the origin goes on failing to read it")

// originReader waits for an object that the origin can't read, since a bucket may refuse a pack, or a node be away, only for a moment.
// If that lasts, and the origin counts the object as lost, it gives up all that the origin counts so. If the origin's store works
// otherwise, and only refuses the object, it gives up that one.
type originReader struct {
	client   *originapi.Client
	patience time.Duration
	givenUp  sync.Map // of title.Hash

	mu      sync.Mutex
	refused map[title.Hash]bool
	// cause is the last of their errors.
	cause error
}

func (r *originReader) source() source {
	return source{chunk: r.chunk, batch: r.batch, manifest: r.blob, blob: r.blob, lacks: originLacks}
}

// originLacks reports whether the origin has answered that no node has a good copy. Damage has no status of its own.
func originLacks(err error) bool {
	status := wire.Status(err)
	damaged := status == http.StatusInternalServerError && strings.Contains(err.Error(), title.ErrWrongBytes.Error())
	return damaged || status == http.StatusNotFound || errors.Is(err, errGivenUp)
}

func (r *originReader) isGivenUp(hash title.Hash) bool {
	_, found := r.givenUp.Load(hash)
	return found
}

func (r *originReader) batch(ctx context.Context, hashes []title.Hash) map[title.Hash][]byte {
	return r.client.Download(ctx, slices.DeleteFunc(slices.Clone(hashes), r.isGivenUp))
}

func (r *originReader) chunk(ctx context.Context, c title.Chunk) ([]byte, error) {
	return r.await(ctx, c.Hash, func() ([]byte, error) { return r.client.Chunk(ctx, c) })
}

func (r *originReader) blob(ctx context.Context, digest title.Hash) ([]byte, error) {
	return r.await(ctx, digest, func() ([]byte, error) { return r.client.Blob(ctx, digest) })
}

func (r *originReader) await(ctx context.Context, hash title.Hash, read func() ([]byte, error)) ([]byte, error) {
	for began := time.Now(); !r.isGivenUp(hash); pause.For(ctx, askAgainAfter) {
		data, err := read()
		if err == nil || originLacks(err) {
			return data, err
		}
		lost, outage := r.client.Lost(ctx) // With no answer, nothing is given up. A store that fails as a whole gives none.
		isLost, isLate := slices.Contains(lost, hash), time.Since(began) > r.patience
		switch {
		case isLost && isLate:
			r.giveUp(lost)
		case isLost:
		case wire.Status(err) != http.StatusInternalServerError, isLate && outage != nil:
			return nil, err
		case isLate, outage == nil && r.areManyRefused():
			return nil, r.giveUpRefused(hash, err)
		}
	}
	return nil, errGivenUp
}

func (r *originReader) giveUp(hashes []title.Hash) {
	for _, hash := range hashes {
		r.givenUp.Store(hash, true)
	}
}

func (r *originReader) areManyRefused() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.refused) > manyRefused
}

// giveUpRefused gives errGivenUp.
func (r *originReader) giveUpRefused(hash title.Hash, cause error) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.refused[hash], r.cause = true, cause
	r.givenUp.Store(hash, true)
	return errGivenUp
}

// refusal says what to do about the objects that were given up though they are not lost. It is nil if there are none.
func (r *originReader) refusal() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.cause == nil {
		return nil
	}
	return fmt.Errorf("but first: the origin's store only refuses to read %d of these (%w). Let it read them, and back up again", len(r.refused), r.cause)
}
