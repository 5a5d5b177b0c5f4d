package replica

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/blob/blobtest"
	"velmora.example/roadside.git/internal/media/title"
)

// thinLink carries 100 kB a second on each call, and breaks once it has carried a number of bytes.
type thinLink struct {
	http.RoundTripper
	mu             sync.Mutex
	carried, limit int
}

func (l *thinLink) RoundTrip(r *http.Request) (*http.Response, error) {
	r.Body = thinBody{r.Body, r.Context(), l}
	resp, err := l.RoundTripper.RoundTrip(r)
	resp.Body = thinBody{resp.Body, r.Context(), l}
	return resp, err
}

type thinBody struct {
	io.ReadCloser
	ctx  context.Context
	link *thinLink
}

func (b thinBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p[:min(len(p), 10_000)])
	if !pause.For(b.ctx, time.Duration(n)*10*time.Microsecond) {
		return 0, b.ctx.Err()
	}
	b.link.mu.Lock()
	defer b.link.mu.Unlock()
	if b.link.carried += n; b.link.carried > b.link.limit {
		return 0, io.ErrClosedPipe
	}
	return n, err
}

// behindThinLink gives a node whose peers each hold the objects.
func behindThinLink(t *testing.T, limit int, objects []title.Object) *Shelf {
	var stores []blob.Store
	for range 3 {
		disk, err := blob.OpenDisk(t.TempDir(), 0)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, disk.Close()) })
		require.NoError(t, disk.Put(t.Context(), objects))
		stores = append(stores, disk)
	}
	shelf := shelvesOf(stores...)[0]
	shelf.group.HTTP.Transport = &thinLink{RoundTripper: shelf.group.HTTP.Transport, limit: limit}
	return shelf
}

func TestAFetchTakesEachObjectOnceAndKeepsWhatHasCome(t *testing.T) {
	objects := blobtest.Objects(1, 4e6, 4e6)
	for limit, want := range map[int]int{8_100_000: 2, 5_000_000: 1} {
		synctest.Test(t, func(t *testing.T) {
			shelf := behindThinLink(t, limit, objects)
			found, err := shelf.Fetch(t.Context(), hashesOf(objects))
			require.Equal(t, hashesOf(objects[:want]), hashesOf(found))
			require.Equal(t, want < len(objects), err != nil)
		})
	}
}

func TestAPutGoesOnWhileBytesMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shelf := behindThinLink(t, 1e9, nil)
		everywhere := make(chan struct{})
		require.NoError(t, shelf.Put(t.Context(), blobtest.Objects(1, 8e6), func() { close(everywhere) }))
		<-everywhere
	})
}

func hashesOf(objects []title.Object) (hashes []title.Hash) {
	for _, object := range objects {
		hashes = append(hashes, object.Hash)
	}
	return hashes
}

// hungStore opens nothing until it is released, whatever the context says.
type hungStore struct {
	blob.Store
	released chan struct{}
}

func (s hungStore) Open(context.Context, title.Hash) (io.ReadSeekCloser, error) {
	<-s.released
	return nil, blob.ErrNotFound
}

func TestAReadGoesRoundAStoreThatHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		objects := blobtest.Objects(1, 1000)
		shelf := behindThinLink(t, 1e9, objects)
		hung := hungStore{released: make(chan struct{})}
		defer close(hung.released)
		shelf.Store = hung
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		data, err := shelf.Read(ctx, objects[0].Hash)
		require.NoError(t, err)
		require.Equal(t, objects[0].Data, data)
	})
}

// firstIsPaused never answers the first call.
type firstIsPaused struct {
	http.RoundTripper
	calls atomic.Int32
}

func (p *firstIsPaused) RoundTrip(r *http.Request) (*http.Response, error) {
	if p.calls.Add(1) == 1 {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	return p.RoundTripper.RoundTrip(r)
}

func TestAReadGoesRoundAPausedPeerWellWithinASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		objects := blobtest.Objects(1, 1000)
		shelf := behindThinLink(t, 1e9, objects)
		require.NoError(t, shelf.Store.Delete(t.Context(), hashesOf(objects)))
		shelf.group.HTTP.Transport = &firstIsPaused{RoundTripper: shelf.group.HTTP.Transport}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second/2)
		defer cancel()
		data, err := shelf.Read(ctx, objects[0].Hash)
		require.NoError(t, err)
		require.Equal(t, objects[0].Data, data)
	})
}

// failing is a store that fails every read.
type failing struct {
	blob.Store
	err error
}

func (s failing) Open(context.Context, title.Hash) (io.ReadSeekCloser, error) { return nil, s.err }

func TestAPeerThatCannotReadIsNotTakenToHaveNoCopy(t *testing.T) {
	none := failing{err: blob.ErrNotFound}
	_, err := shelvesOf(none, none, none)[0].Read(t.Context(), title.Hash{})
	require.ErrorIs(t, err, blob.ErrNotFound)
	_, err = shelvesOf(none, none, failing{err: errors.New("the disk does not answer")})[0].Read(t.Context(), title.Hash{})
	require.Equal(t, http.StatusServiceUnavailable, wire.Status(err))
	require.ErrorContains(t, err, "the disk does not answer")
}

// latePeers begin each answer after a delay.
type latePeers struct {
	http.RoundTripper
	delay time.Duration
}

func (p latePeers) RoundTrip(r *http.Request) (*http.Response, error) {
	if !pause.For(r.Context(), p.delay) {
		return nil, r.Context().Err()
	}
	return p.RoundTripper.RoundTrip(r)
}

func TestFetchingAgainWaitsForSlowPeersButNotForSilentOnes(t *testing.T) {
	objects := blobtest.Objects(1, 1000)
	for delay, isFetched := range map[time.Duration]bool{10 * time.Second: true, 50 * time.Second: true, time.Hour: false} {
		synctest.Test(t, func(t *testing.T) {
			shelf := behindThinLink(t, 1e9, objects)
			shelf.group.HTTP.Transport = latePeers{shelf.group.HTTP.Transport.(*thinLink).RoundTripper, delay}
			var found []title.Object
			for range 50 {
				began := time.Now()
				var err error
				if found, err = shelf.FetchAgain(t.Context(), hashesOf(objects)); len(found) > 0 {
					break
				}
				require.ErrorIs(t, err, ErrSilent)
				require.LessOrEqual(t, time.Since(began), hedgeWait+againWait)
				time.Sleep(3 * time.Second)
			}
			require.Equal(t, isFetched, len(found) == 1)
		})
	}
}
