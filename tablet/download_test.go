package tablet

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/tablet/internal/catalog"
	"velmora.example/roadside.git/tablet/internal/link"
	"velmora.example/roadside.git/tablet/internal/server"
)

// trickle sends a byte at a time, too few for a manifest, until it is let go.
type trickle struct {
	http.ResponseWriter
	letGo *atomic.Bool
}

func (w trickle) Write(b []byte) (int, error) {
	sent := 0
	for ; sent < len(b) && !w.letGo.Load(); sent++ {
		_, _ = w.ResponseWriter.Write(b[sent : sent+1])
		_ = http.NewResponseController(w.ResponseWriter).Flush()
		time.Sleep(50 * time.Millisecond)
	}
	n, err := w.ResponseWriter.Write(b[sent:])
	return sent + n, err
}

func TestAManifestThatNoLookUpCouldJoinGoesOnWhereItWas(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		w.film(50, 4)
		digest := w.current["film"].Manifest
		var letGo atomic.Bool
		var transfers atomic.Int32
		r := w.rider().goTo(w.ap(&fakeAP{blob: func(rw http.ResponseWriter, r *http.Request) {
			if r.Header.Get("Range") == "" {
				transfers.Add(1)
			}
			w.blob(trickle{rw, &letGo}, r)
		}}))
		waiting, leave := context.WithCancel(t.Context())
		var caller sync.WaitGroup
		caller.Go(func() { _, _ = r.catalog.Blob(waiting, digest) }) // It leaves before the end.
		r.until(func() bool { return r.catalog.IsComingByRadio(digest) })
		leave()
		caller.Wait()
		time.Sleep(catalog.DownloadOutlasts + time.Second)
		letGo.Store(true)
		_, err := r.catalog.Blob(r.limit(), digest)
		require.NoError(t, err)
		require.EqualValues(t, 1, transfers.Load())
	})
}

func TestATitleOpensAtTheFirstTryWhileItsManifestKeepsComing(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		w.film(50, 4)
		var letGo atomic.Bool
		r := w.rider().goTo(w.ap(&fakeAP{blob: func(rw http.ResponseWriter, r *http.Request) { w.blob(trickle{rw, &letGo}, r) }}))
		defer time.AfterFunc(30*time.Second, func() { letGo.Store(true) }).Stop()
		require.Equal(t, http.StatusOK, w.call(http.MethodGet, r.address()+TitlePath("film"), "").StatusCode)
	})
}

func TestAManifestThatFillsTheLinkNeedsNoSecondLookUp(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		w.film(50, 4)
		var letGo, full atomic.Bool
		r := w.rider().goTo(w.ap(&fakeAP{
			blob: func(rw http.ResponseWriter, r *http.Request) {
				full.Store(true)
				w.blob(trickle{rw, &letGo}, r)
			},
			lookup: func(rw http.ResponseWriter, r *http.Request) {
				if full.Load() {
					<-r.Context().Done()
				}
				w.lookup(rw, r)
			},
		}))
		defer time.AfterFunc(link.OpenTimeout+time.Second, func() { letGo.Store(true) }).Stop()
		require.Equal(t, http.StatusOK, w.call(http.MethodGet, r.address()+TitlePath("film"), "").StatusCode)
	})
}

func TestAManifestThatHasStoppedComingIsNotWaitedFor(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		w.film(50, 4)
		var lookups atomic.Int32
		r := w.rider().goTo(w.ap(&fakeAP{
			blob: func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() },
			lookup: func(rw http.ResponseWriter, r *http.Request) {
				lookups.Add(1)
				w.lookup(rw, r)
			},
		}))
		require.Equal(t, server.CauseConnection, w.call(http.MethodGet, r.address()+TitlePath("film"), "").Header.Get(server.CauseHeader))
		require.EqualValues(t, 1, lookups.Load())
	})
}

func TestARequestOutlastsAManifestThatPauses(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		w.film(50, 4)
		r := w.rider().goTo(w.ap(&fakeAP{blob: func(rw http.ResponseWriter, r *http.Request) {
			// As when a full link is taken for lost, and joined again.
			if r.Header.Get("Range") == "" {
				w.blob(pausing{rw, r}, r)
			} else if pause.For(r.Context(), 3*time.Second) {
				w.blob(rw, r)
			}
		}}))
		status := w.call(http.MethodGet, r.address()+TitlePath("film"), "").StatusCode
		require.Equal(t, http.StatusOK, status)
	})
}

// pausing sends one byte, and no more.
type pausing struct {
	http.ResponseWriter
	request *http.Request
}

func (w pausing) Write(b []byte) (int, error) {
	sendThenHang(1, false)(w.ResponseWriter, w.request, apapi.Ask{}, b)
	return 1, w.request.Context().Err()
}

func TestAViewBeginsByItsPassIfItsTitleClosesAfterTheLookUp(t *testing.T) {
	w := newWorld(t)
	w.film(2, 4)
	var passless atomic.Int32
	r := w.rider().goTo(w.ap(&fakeAP{blob: func(rw http.ResponseWriter, r *http.Request) {
		grounds, _ := originapi.ReadGrounds(r)
		if len(grounds.Pass) == 0 {
			passless.Add(1)
			wire.WriteError(rw, r, wire.Errorf(http.StatusNotFound, "it is withdrawn"))
			return
		}
		w.blob(rw, r)
	}}))
	require.Equal(t, http.StatusOK, w.call(http.MethodGet, r.address()+TitlePath("film"), "").StatusCode)
	require.EqualValues(t, 1, passless.Load())
}
