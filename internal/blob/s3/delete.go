package s3

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"

	"github.com/minio/minio-go/v7"

	"velmora.example/roadside.git/internal/title"
)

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

// Destroy deletes copies. Unless its error is ErrUnsettled, nothing that it has sent can hit a later Put.
func (s *Store) Destroy(ctx context.Context, copies []Copy) error {
	var mu sync.Mutex
	var unsettled []Copy
	err := each(ctx, len(copies), func(going context.Context, i int) error {
		if going.Err() != nil {
			return going.Err()
		}
		// A failure elsewhere does not cancel a call that has begun, since that would unsettle it.
		settled, err := s.deleteCopy(ctx, copies[i])
		if !settled {
			mu.Lock()
			defer mu.Unlock()
			unsettled = append(unsettled, copies[i])
		}
		return err
	})
	retireErr := s.Retire(ctx, unsettled)
	if retireErr != nil {
		return errors.Join(ErrUnsettled, err, retireErr)
	}
	return err
}

// deleteCopy reports whether the key of the copy's own generation is fit for use again.
func (s *Store) deleteCopy(ctx context.Context, c Copy) (settled bool, err error) {
	if c.generation == 0 {
		return s.deleteKey(ctx, s.prefix+c.hash.String())
	}
	for key, err := range s.keys(ctx, s.prefix+c.hash.String()) {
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
	refusals := []int{http.StatusUnauthorized, http.StatusForbidden, http.StatusMethodNotAllowed}
	return err == nil || slices.Contains(refusals, minio.ToErrorResponse(err).StatusCode), err
}
