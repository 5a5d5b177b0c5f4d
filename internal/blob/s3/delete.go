package s3

import (
	"context"
	"errors"
	"net/http"
	"sync"

	"github.com/minio/minio-go/v7"

	"velmora.example/roadside.git/internal/title"
)

// Delete implements blob.Store. Unless its error is ErrUnsettled, nothing that it has sent can hit a later Put.
func (s *Store) Delete(ctx context.Context, hashes []title.Hash) error {
	err := s.refresh(ctx)
	if err != nil {
		return err
	}
	var mu sync.Mutex
	var unsettled []title.Hash
	err = each(ctx, len(hashes), func(going context.Context, i int) error {
		if going.Err() != nil {
			return going.Err()
		}
		// A failure elsewhere does not cancel a call that has begun, since that would unsettle it.
		settled, err := s.deleteCopies(ctx, hashes[i])
		if !settled {
			mu.Lock()
			defer mu.Unlock()
			unsettled = append(unsettled, hashes[i])
		}
		return err
	})
	retireErr := s.Retire(ctx, unsettled)
	if retireErr != nil {
		return errors.Join(ErrUnsettled, err, retireErr)
	}
	return err
}

// deleteCopies deletes every generation of an object. It reports whether the current key is fit for use again.
func (s *Store) deleteCopies(ctx context.Context, hash title.Hash) (settled bool, err error) {
	if s.generation(hash) == 0 {
		return s.deleteKey(ctx, s.prefix+hash.String())
	}
	for key, err := range s.keys(ctx, s.prefix+hash.String()) {
		if err != nil {
			return true, err
		}
		settled, err := s.deleteKey(ctx, key)
		if err != nil {
			return settled || s.generationOf(key) < s.generation(hash), err
		}
	}
	return true, nil
}

// deleteKey is settled if the bucket did it or refused it. After a server's error it may still be done.
func (s *Store) deleteKey(ctx context.Context, key string) (settled bool, err error) {
	err = s.deleter.RemoveObject(ctx, s.bucket, key, minio.RemoveObjectOptions{})
	return err == nil || minio.ToErrorResponse(err).StatusCode == http.StatusForbidden, err
}
