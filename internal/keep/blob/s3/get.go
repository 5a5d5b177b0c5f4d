package s3

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/minio/minio-go/v7"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/title"
)

// bodySilences has how long each attempt at an object waits for more of a body that has begun. A short wait
// outruns a connection that has died, and costs a slow bucket a repeat.
var bodySilences = []time.Duration{2 * time.Second, 4 * time.Second, silenceLimit}

var errCutShort = errors.New("the answer stopped in mid-body")

func (s *Store) get(ctx context.Context, key string) ([]byte, error) {
	return s.getPart(ctx, key, minio.GetObjectOptions{})
}

// getPart asks again if a body stalls or breaks. The client itself does so only until an answer has begun.
func (s *Store) getPart(ctx context.Context, key string, part minio.GetObjectOptions) (data []byte, err error) {
	for _, silence := range bodySilences {
		data, err = s.getOnce(ctx, key, part, silence)
		if !errors.Is(err, errCutShort) || ctx.Err() != nil {
			break
		}
	}
	return data, err
}

func (s *Store) getOnce(ctx context.Context, key string, part minio.GetObjectOptions, silence time.Duration) ([]byte, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	body, info, _, err := minio.Core{Client: s.client}.GetObject(ctx, s.bucket, key, part)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	defer wire.Progress(ctx)
	stalled := time.AfterFunc(silence, func() { cancel(fmt.Errorf("silent for %v", silence)) })
	defer stalled.Stop()
	data, err := wire.ReadAll(heardReader{body, func() { stalled.Reset(silence) }}, info.Size, title.MaxBatchBytes)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errCutShort, err)
	}
	return data, nil
}

// heardReader tells of each read that has returned.
type heardReader struct {
	io.Reader
	heard func()
}

func (r heardReader) Read(b []byte) (int, error) {
	defer r.heard()
	return r.Reader.Read(b)
}
