package tablet

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/media/title"
)

// outlineCounts are the outlines that went with look-ups, and those that were asked for by themselves.
type outlineCounts struct{ early, apart atomic.Int32 }

// giveEarlyOutlines has the origin's look-ups bring an outline, which breaks off so many bytes before its end.
func (w *world) giveEarlyOutlines(lacking int) *outlineCounts {
	counts, mux := new(outlineCounts), http.NewServeMux()
	mux.HandleFunc(originapi.PathLookup, func(rw http.ResponseWriter, r *http.Request) {
		if !r.URL.Query().Has(originapi.ParameterOutline) {
			w.lookup(rw, r)
			return
		}
		counts.early.Add(1)
		answer := httptest.NewRecorder()
		w.lookup(answer, r)
		lookup, _ := originapi.VerifyLookup(w.authority.Bundle, answer.Body.Bytes())
		outline, _ := title.Outline(w.bytesOf(lookup.Manifest))
		originapi.ServeWithOutline(shortWriter{rw, lacking}, r, answer.Body.Bytes(), bytes.NewReader(outline))
	})
	mux.HandleFunc(originapi.PathChunks+"{hash}", w.blob)
	mux.HandleFunc(originapi.PathBlobs+"{hash}", func(rw http.ResponseWriter, r *http.Request) {
		if !r.URL.Query().Has(originapi.ParameterOutline) {
			w.blob(rw, r)
			return
		}
		counts.apart.Add(1)
		w.outline(rw, r)
	})
	w.origin = w.serve(w.credential(trust.RoleOrigin), mux)
	return counts
}

type shortWriter struct {
	http.ResponseWriter
	lacking int
}

func (w shortWriter) Write(b []byte) (int, error) {
	return w.ResponseWriter.Write(b[:len(b)-w.lacking])
}

func TestTheOutlineComesWithTheLookupUnlessTheTabletHasTheTitle(t *testing.T) {
	w := newWorld(t)
	counts := w.giveEarlyOutlines(0)
	w.film(40, 0.25)
	spool := t.TempDir()
	for range 2 {
		r := w.rider(withCellular(w), withSpool(spool))
		require.Equal(t, http.StatusOK, w.call(http.MethodGet, r.address()+TitlePath("film"), "").StatusCode)
		r.halt()
		require.EqualValues(t, 1, counts.early.Load())
	}
	require.EqualValues(t, 1, counts.apart.Load(), "the second run has only a saved outline")
}

func TestAnOutlineThatBreaksOffBehindItsLookupIsResumed(t *testing.T) {
	w := newWorld(t)
	counts := w.giveEarlyOutlines(100)
	film := w.film(40, 0.25)
	r := w.rider(withCellular(w))
	r.play(r.watch(0), film, 0, 2)
	require.EqualValues(t, 1, counts.early.Load())
	require.EqualValues(t, 1, counts.apart.Load())
}

func TestATabletInRangeAsksForNoOutlineWithItsLookup(t *testing.T) {
	w := newWorld(t)
	counts := w.giveEarlyOutlines(0)
	film := w.film(40, 0.25)
	r := w.rider(withCellular(w)).goTo(w.ap(&fakeAP{lookup: http.NotFound}))
	r.play(r.watch(0), film, 0, 1)
	require.Zero(t, counts.early.Load())
}
