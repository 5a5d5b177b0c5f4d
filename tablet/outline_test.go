package tablet

import (
	"bytes"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/tablet/internal/edition"
)

// giveOutlines has the origin give outlines, and whole manifests only once the result is set.
func (w *world) giveOutlines() (givesWhole *atomic.Bool) {
	givesWhole = new(atomic.Bool)
	mux := http.NewServeMux()
	mux.HandleFunc(originapi.PathLookup, w.lookup)
	mux.HandleFunc(originapi.PathChunks+"{hash}", w.blob)
	mux.Handle(originapi.PathTracks+"{id}/{index}", wire.Query(wire.CBOR, w.describe))
	mux.HandleFunc(originapi.PathBlobs+"{hash}", func(rw http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Query().Has(originapi.ParameterOutline):
			w.outline(rw, r)
		case givesWhole.Load():
			w.blob(rw, r)
		default:
			rw.WriteHeader(http.StatusServiceUnavailable)
		}
	})
	w.origin = w.serve(w.credential(trust.RoleOrigin), mux)
	return givesWhole
}

func (w *world) outline(rw http.ResponseWriter, r *http.Request) {
	hash, _ := title.ParseHash(r.PathValue("hash"))
	outline, _ := title.Outline(w.bytesOf(hash))
	http.ServeContent(rw, r, "", time.Time{}, bytes.NewReader(outline))
}

func (w *world) describe(r *http.Request) (title.Chunk, error) {
	id, _ := strconv.ParseUint(r.PathValue("id"), 10, 64)
	index, err := strconv.Atoi(r.PathValue("index"))
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.tracks[chunk.TrackID(id)].Chunks[index], err
}

func TestAViewOverCellularBeginsAnywhereWithoutTheWholeManifest(t *testing.T) {
	w := newWorld(t)
	w.giveOutlines()
	film := w.film(40, 0.25)
	r := w.rider(withCellular(w))
	r.play(r.watch(0), film, 0, 5)
	r.play(r.watch(30), film, 30, 32)
}

func TestAViewThatBeganOnAnOutlineGoesOnAtTheRoadside(t *testing.T) {
	w := newWorld(t)
	w.giveOutlines()
	const chunks = 40
	film := w.film(chunks, 4)
	r := w.rider(withCellular(w))
	view := r.watch(0)
	r.play(view, film, 0, 1)
	r.goTo(w.ap(&fakeAP{}))
	var overCellular int
	r.until(func() bool {
		overCellular = r.noted(history.FellBack)
		return view.main.loader.offeredBy != nil
	})
	r.play(view, film, 1, chunks)
	bySource, _ := r.brought()
	require.Less(t, overCellular, chunks/2)
	require.GreaterOrEqual(t, bySource[Placed], int64((chunks-overCellular)*chunkBytes))
}

func TestAnAccessPointsOutlineIsNotBelieved(t *testing.T) {
	w := newWorld(t)
	film := w.film(10, 4)
	var asked atomic.Int32
	r := w.rider().goTo(w.ap(&fakeAP{blob: func(rw http.ResponseWriter, r *http.Request) {
		if asked.Add(1) == 1 {
			w.outline(rw, r)
		} else {
			w.blob(rw, r)
		}
	}}))
	view := r.watch(0)
	require.False(t, title.IsOutline(view.edition.Encoded))
	r.play(view, film, 0, 10)
}

func TestAViewOutlastsARestartBeforeAndAfterItsWholeManifestHasCome(t *testing.T) {
	w := newWorld(t)
	givesWhole := w.giveOutlines()
	w.ladder(60, 4)
	spool := t.TempDir()
	r := w.rider(withSpool(spool), withCellular(w))
	top := w.call(http.MethodGet, r.address()+TitlePath("film"), "").Request.URL.Path
	r.halt()

	r = w.rider(withSpool(spool), withCellular(w))
	require.Equal(t, http.StatusOK, w.call(http.MethodGet, r.address()+top+"?mixed=0.20", "").StatusCode)
	givesWhole.Store(true)
	r.until(func() bool {
		var saved []byte
		err := r.spool.Load(edition.ManifestFile(w.current["film"].Manifest), &saved)
		return err == nil && !title.IsOutline(saved)
	})
	r.halt()

	r = w.rider(withSpool(spool)).goTo(w.ap(&fakeAP{blob: http.NotFound}))
	last := w.call(http.MethodGet, r.address()+top+"?mixed=0.59", "")
	require.Equal(t, http.StatusOK, last.StatusCode)
	require.NotEmpty(t, last.body)
}

func TestAViewOnAnOutlineGetsItsWholeManifestByItsPass(t *testing.T) {
	w := newWorld(t)
	w.giveOutlines()
	film := w.film(40, 4)
	r := w.rider(withCellular(w))
	view := r.watch(0)
	r.play(view, film, 0, 1)
	shown := originapi.Grounds{Pass: view.edition.Pass()}.Request("/").Header
	r.goTo(w.ap(&fakeAP{blob: func(rw http.ResponseWriter, request *http.Request) {
		for name := range shown {
			if request.Header.Get(name) != shown.Get(name) {
				http.NotFound(rw, request) // The title has been withdrawn.
				return
			}
		}
		w.blob(rw, request)
	}}))
	r.until(view.edition.IsWhole)
}

func TestAViewOnAnOutlineGetsItsRenewedPass(t *testing.T) {
	w := newWorld(t)
	w.giveOutlines()
	w.film(40, 4)
	r := w.rider(withCellular(w))
	view := r.watch(0)
	later, err := view.edition.Pass().Verify(r.cfg.Bundle)
	require.NoError(t, err)
	later.At++
	renewed, err := later.Sign(w.authority)
	require.NoError(t, err)
	r.catalog.KeepPass(later.Manifest, renewed)
	require.EqualValues(t, renewed, view.edition.Pass())
}
