package replica

import (
	"context"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/blob"
	"velmora.example/roadside.git/internal/title"
)

var chunk = blob.NewObject([]byte("a chunk"))

// slowStore gives the chunk, or its error, after a delay.
type slowStore struct {
	blob.Store
	delay time.Duration
	err   error
	reads atomic.Int32
}

func (s *slowStore) Open(ctx context.Context, _ title.Hash) (io.ReadSeekCloser, error) {
	s.reads.Add(1)
	select {
	case <-time.After(s.delay):
		return blob.InMemory(chunk.Data), s.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func readSoon(t *testing.T, shelf *Shelf) time.Duration {
	began := time.Now()
	data, err := blob.ReadAll(shelf.OpenSoon(t.Context(), chunk.Hash))
	require.NoError(t, err)
	require.Equal(t, chunk.Data, data)
	return time.Since(began)
}

func TestASectorThatFailsSlowlyIsReadOnceAndToldOf(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		own := &slowStore{delay: 10 * time.Second, err: title.ErrWrongBytes}
		shelf := shelvesOf(own, &slowStore{}, &slowStore{})[0]
		for range 20 {
			require.Less(t, readSoon(t, shelf), time.Second)
		}
		time.Sleep(time.Minute)
		require.EqualValues(t, 1, shelf.DamagedReads.Load())
		require.EqualValues(t, 1, own.reads.Load(), "each read of a sector that hangs takes a thread")
	})
}

func TestABusyDiskPassesNoReadsOnUntilItHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		own, peers := &slowStore{delay: 900 * time.Millisecond}, &slowStore{}
		shelf := shelvesOf(own, peers, peers)[0]
		for range 20 {
			readSoon(t, shelf)
			time.Sleep(time.Second / 2)
		}
		require.EqualValues(t, 1, peers.reads.Load())

		own.delay = time.Hour
		require.Less(t, readSoon(t, shelf), 10*time.Second)
		time.Sleep(time.Minute)
	})
}
