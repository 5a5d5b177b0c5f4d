package s3

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"

	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/media/title"
)

const (
	// The wait before a delete is repeated doubles, so that a bucket which sheds load sets the pace.
	firstBackoff   = 50 * time.Millisecond
	longestBackoff = time.Second
	// stallWait is how long Destroy goes on while nothing is deleted. Its caller holds up publishes meanwhile.
	stallWait = 3 * time.Second
)

// ErrSomeLeft means that Destroy has deleted some of its copies, so the bucket may take more deletes.
var ErrSomeLeft = errors.New("some objects are left")

// Copy is an object in one generation and all before it. Destroying it never touches a later one.
type Copy struct {
	hash       title.Hash
	generation int
}

// Copies names the objects' present copies.
func (s *Store) Copies(ctx context.Context, hashes []title.Hash) ([]Copy, error) {
	err := s.refresh(ctx)
	if err != nil {
		return nil, err
	}
	copies := make([]Copy, len(hashes))
	for i, hash := range hashes {
		copies[i] = Copy{hash, s.generation(hash)}
	}
	return copies, nil
}

// Delete implements blob.Store. A process that shares the bucket must use Copies and Destroy.
func (s *Store) Delete(ctx context.Context, hashes []title.Hash) error {
	copies, err := s.Copies(ctx, hashes)
	if err != nil {
		return err
	}
	return s.Destroy(ctx, copies)
}

// Destroy deletes copies, at the bucket's pace. Unless its error is ErrUnsettled, nothing that it has sent can hit a later Put.
func (s *Store) Destroy(ctx context.Context, copies []Copy) error {
	d := &destruction{store: s, movedAt: time.Now()}
	err := each(ctx, len(copies), func(going context.Context, i int) error { return d.destroy(ctx, going, copies[i]) })
	err = cmp.Or(err, d.refusal)
	retireErr := s.Retire(ctx, d.unsettled)
	switch {
	case retireErr != nil:
		return errors.Join(ErrUnsettled, err, retireErr)
	case err != nil && d.freed:
		return fmt.Errorf("%w: %w", ErrSomeLeft, err)
	}
	return err
}

// destruction is one call of Destroy.
type destruction struct {
	store *Store

	mu        sync.Mutex
	unsettled []Copy
	refusal   error
	// movedAt is when it began or last deleted a copy, and freed says whether it has.
	movedAt time.Time
	freed   bool
}

// destroy repeats one copy's delete for as long as the bucket carries out any. A copy that it refuses holds up no other.
// A call that has begun lasts as long as ctx does, since to cancel it would unsettle it.
func (d *destruction) destroy(ctx, going context.Context, c Copy) error {
	for wait := firstBackoff; going.Err() == nil; wait = min(2*wait, longestBackoff) {
		settled, err := d.store.deleteCopy(ctx, c)
		stalled := d.note(c, settled, err)
		if err == nil || refused(err) {
			return nil
		}
		if stalled {
			return err
		}
		pause.For(going, wait/2+rand.N(wait/2))
	}
	return going.Err()
}

// note takes an attempt's outcome, and reports whether the bucket has stopped deleting.
func (d *destruction) note(c Copy, settled bool, err error) (stalled bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !settled && !slices.Contains(d.unsettled, c) {
		d.unsettled = append(d.unsettled, c)
	}
	if refused(err) {
		d.refusal = fmt.Errorf("S3: %w", err)
	}
	if err == nil {
		d.movedAt, d.freed = time.Now(), true
	}
	return time.Since(d.movedAt) > stallWait
}

// deleteCopy reports whether the key of the copy's own generation is fit for use again.
func (s *Store) deleteCopy(ctx context.Context, c Copy) (settled bool, err error) {
	if c.generation == 0 {
		return s.deleteKey(ctx, s.firstKey(c.hash))
	}
	for key, err := range s.keys(ctx, s.firstKey(c.hash)) {
		if err != nil {
			return true, err
		}
		if s.generationOf(key) > c.generation {
			continue
		}
		settled, err := s.deleteKey(ctx, key)
		if err != nil {
			return settled || s.generationOf(key) < c.generation, err
		}
	}
	return true, nil
}

// deleteKey is settled if the bucket did it or refused it. After a server's error it may still be done.
func (s *Store) deleteKey(ctx context.Context, key string) (settled bool, err error) {
	err = s.deleter.RemoveObject(ctx, s.bucket, key, minio.RemoveObjectOptions{})
	if absent(err) { // Amazon's answer is 204, but others say that the key has gone.
		return true, nil
	}
	throttled := minio.ToErrorResponse(err).StatusCode == http.StatusTooManyRequests
	return err == nil || throttled || refused(err), err
}

// refused reports whether the bucket would give the same answer again.
func refused(err error) bool {
	return slices.Contains([]int{http.StatusUnauthorized, http.StatusForbidden, http.StatusMethodNotAllowed}, minio.ToErrorResponse(err).StatusCode)
}
