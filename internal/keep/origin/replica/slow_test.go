package replica

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/media/title"
)

// slowSector gives its error after 10 s, to a caller who is still there.
type slowSector struct{ blob.Store }

func (slowSector) Open(ctx context.Context, _ title.Hash) (io.ReadSeekCloser, error) {
	if !pause.For(ctx, 10*time.Second) {
		return nil, ctx.Err()
	}
	return nil, title.ErrWrongBytes
}

func TestASectorThatFailsSlowlyIsToldOfThoughItsClientHasLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shelf := shelvesOf(slowSector{}, slowSector{}, slowSector{})[0]
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := shelf.OpenToTheEnd(ctx, title.Hash{})
		require.Error(t, err)
		time.Sleep(time.Minute)
		require.EqualValues(t, 1, shelf.DamagedReads.Load())
		require.Len(t, shelf.Damaged, 1)
	})
}
