package s3

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/media/title"
)

// bodySilences has how long each attempt at an object or a listing waits for more of a body that has begun. A short wait
// outruns a connection that has died, and costs a slow bucket a repeat.
var bodySilences = []time.Duration{2 * time.Second, 4 * time.Second, silenceLimit}

func (s *Store) get(ctx context.Context, key string) ([]byte, error) {
	return s.getPart(ctx, key, minio.GetObjectOptions{})
}

// getRange gives a key's bytes from one offset up to another, or as many as it has.
func (s *Store) getRange(ctx context.Context, key string, from, to int64) ([]byte, error) {
	if from == to { // No range is empty.
		return nil, nil
	}
	var part minio.GetObjectOptions
	part.Set("Range", fmt.Sprintf(rangeFormat, from, to-1))
	data, err := s.getPart(ctx, key, part)
	switch {
	case absent(err):
		return nil, blob.ErrNotFound
	case minio.ToErrorResponse(err).StatusCode == http.StatusRequestedRangeNotSatisfiable:
		return nil, nil
	case err != nil:
		return nil, fmt.Errorf("S3: %w", err)
	}
	return data, nil
}

// getPart asks again if a body stalls or breaks. The client itself does so only until an answer has begun.
func (s *Store) getPart(ctx context.Context, key string, part minio.GetObjectOptions) (data []byte, err error) {
	for _, silence := range bodySilences {
		data, err = s.getOnce(withBodySilence(ctx, silence), key, part)
		if !errors.Is(err, errCutShort) || ctx.Err() != nil {
			break
		}
	}
	return data, err
}

func (s *Store) getOnce(ctx context.Context, key string, part minio.GetObjectOptions) ([]byte, error) {
	body, info, _, err := minio.Core{Client: s.client}.GetObject(ctx, s.bucket, key, part)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	defer wire.Progress(ctx)
	return wire.ReadAll(body, info.Size, title.MaxBatchBytes)
}

// IsRefusal reports whether the bucket itself answered a read with a failure that does not say to come back later.
func IsRefusal(err error) bool {
	answer, _ := errors.AsType[minio.ErrorResponse](err)
	return answer.StatusCode == http.StatusInternalServerError || answer.StatusCode == http.StatusForbidden
}
