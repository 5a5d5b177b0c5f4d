package ap

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
)

func TestBlobsKeepToTheirPartOfTheRadio(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const linkRate, radioRate = blobBurst, 2 * blobBurst
		d := &blobServer{blobs: &blobs{radio: rate.NewLimiter(radioRate, blobBurst)}}
		seconds := func(tablets, blobs int, size int32) float64 {
			began := time.Now()
			var sending sync.WaitGroup
			for range tablets {
				allowance := newBlobAllowance(linkRate)
				for range blobs {
					w := d.paceBlob(t.Context(), httptest.NewRecorder(), allowance, isBulk(nil, int64(size)))
					sending.Go(func() { _, _ = io.CopyN(w, bytes.NewReader(make([]byte, size)), int64(size)) })
				}
			}
			sending.Wait()
			return time.Since(began).Seconds()
		}
		require.Zero(t, seconds(10, 1, promptBytes), "a viewer's manifest waits for nothing")
		require.InDelta(t, 4, seconds(1, 5, promptBytes), 0.1, "one tablet")
		require.InDelta(t, 9.5, seconds(10, 1, 2*promptBytes), 0.1, "all tablets")
	})
}

func TestATabletHasFewBlobsOpen(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s := o.site(0)
		hash := o.store(originapi.PathBlobs, make([]byte, 6<<20)) // more than a stream's window
		greedy := s.visit(7, nil)
		for range blobsPerTablet {
			unread, err := greedy.OpenBlob(t.Context(), hash, 0)
			require.NoError(t, err)
			defer unread.Close()
		}
		_, err := greedy.OpenBlob(t.Context(), hash, 0)
		require.Equal(t, http.StatusTooManyRequests, wire.Status(err))
		_, err = s.visit(8, nil).Blob(t.Context(), o.store(originapi.PathBlobs, []byte("a manifest")))
		require.NoError(t, err)
	})
}
