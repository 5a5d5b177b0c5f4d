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

// slowDisk has every object, and takes 300 ms to read each: 10 MB/s for chunks of 3 MB.
type slowDisk struct {
	blob.Store
	head chan struct{}
}

func (slowDisk) Sizes(_ context.Context, hashes []title.Hash) ([]int64, error) {
	return make([]int64, len(hashes)), nil
}

func (d slowDisk) Open(context.Context, title.Hash) (io.ReadSeekCloser, error) {
	d.head <- struct{}{}
	time.Sleep(300 * time.Millisecond)
	<-d.head
	return blob.InMemory(nil), nil
}

func TestASlowDiskChecksATitleThatIsPublishedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := func() slowDisk { return slowDisk{head: make(chan struct{}, 1)} }
		shelf := shelvesOf(disk(), disk(), disk())[0]
		sizes, err := shelf.CheckedSizes(t.Context(), make([]title.Hash, 256), nil)
		require.NoError(t, err)
		require.Equal(t, make([]int64, 256), sizes)
		time.Sleep(countWait) // The third node reads on.
	})
}
