package tablet

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/model/experience"
	"velmora.example/roadside.git/internal/model/viewing"
	"velmora.example/roadside.git/tablet/internal/meter"
	"velmora.example/roadside.git/tablet/internal/spool"
)

// paidFor gives the seconds that an origin counts, once tablets on the given spools have sent all that they have.
func (w *world) paidFor(spools ...string) (seconds float64) {
	ledger := viewing.NewLedger(nil)
	for _, spool := range spools {
		for _, meter := range w.unrun(spool).meters.Viewing.EarlierRuns() {
			for _, part := range meter.Parts() {
				part.Close()
				_, err := ledger.Take(time.Now(), viewing.Sender{Credential: "tablet/bus"}, &part.Claim, viewing.Unpublished{})
				require.NoError(w, err)
			}
		}
	}
	batch := ledger.Batch(time.Now())
	if batch == nil {
		return 0
	}
	for book, names := range batch.Months {
		for name, counted := range names {
			if _, title := viewing.ReadName(book, name); title == "film" {
				seconds += counted
			}
		}
	}
	return seconds
}

func (w *world) unrun(spool string) *Tablet {
	t, err := New(Config{Bundle: w.authority.Bundle, Locator: Gateway{}, Physics: DefaultPhysics(), Spool: spool})
	require.NoError(w, err)
	return t
}

// copied gives a spool as a kill would leave it now. The tablet must have fetched all that it will.
func (r *rider) copied() string {
	defer r.meters.Viewing.PauseSaves()()
	// A kill takes one moment, so a copy is no good if the list's files were replaced meanwhile.
	names := func() []string {
		names, _ := filepath.Glob(filepath.Join(r.cfg.Spool, "*"))
		return names
	}
	for {
		spool, before := r.w.TempDir(), names()
		var err error
		r.locked(func() { err = os.CopyFS(spool, os.DirFS(r.cfg.Spool)) })
		if !errors.Is(err, os.ErrNotExist) && slices.Equal(before, names()) {
			require.NoError(r.w, err)
			return spool
		}
	}
}

// give asks for a chunk of w.film as an HLS player does.
func (r *rider) give(ctx context.Context, view string, index int) (whole bool) {
	request, got := httptest.NewRequestWithContext(ctx, http.MethodGet, "http://localhost"+view, nil), httptest.NewRecorder()
	request.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", index*chunkBytes, (index+1)*chunkBytes-1))
	r.Handler().ServeHTTP(got, fromLoopback(request))
	return got.Body.Len() == chunkBytes
}

func (r *rider) beginFilm() (view string) {
	return r.w.call(http.MethodGet, r.address()+TitlePath("film"), "").Request.URL.JoinPath("../chunks.ts").Path
}

func TestEachChunkCountsOnceThroughStopsKillsRepeatsAndSwaps(t *testing.T) {
	t.Parallel()
	const chunks, each = 16, 0.125
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			w, rng := newWorld(t), rand.New(rand.NewPCG(seed, 0))
			w.film(chunks, each)
			r := w.rider(withSpool(t.TempDir())).goTo(w.ap(&fakeAP{}))
			r.watch(0)
			r.until(func() bool { return len(r.held.chunks) == chunks && r.placement.record != nil })
			view := r.beginFilm()
			give := func(index int) { require.True(t, r.give(r.limit(), view, index)) }
			const passes = 2 // The passenger seeks back to the start.
			for pair := range passes * chunks / 2 {
				first, swapped := 2*pair%chunks, rng.IntN(2)
				give(first + swapped)
				give(first + 1 - swapped)
				switch rng.IntN(4) {
				case 0:
					r.halt()
					r = w.rider(withSpool(r.cfg.Spool))
				case 1:
					r = w.rider(withSpool(r.copied()))
				}
				for range rng.IntN(3) {
					give(first + rng.IntN(2))
				}
			}
			require.InDelta(t, passes*chunks*each, w.paidFor(r.copied()), 1e-6)
		})
	}
}

func TestAChunkThatGoesOutAsTheTabletStopsIsCounted(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newTown(t)
		film := w.film(40, 4)
		r := w.rider(withRoom(6), withSpool(t.TempDir())).goToSite()
		view, ctx := r.beginFilm(), r.limit()
		require.True(t, r.give(ctx, view, 0) && r.give(ctx, view, 1))
		given := make(chan bool)
		go func() { given <- r.give(ctx, view, 2) }()
		r.until(func() bool {
			return r.loaders[0].feed.waiting[2] > 0 && r.held.chunks[film.Manifest.Tracks[0].Chunks[2].Hash] != nil
		})
		r.halt()
		require.True(t, <-given)
		require.InDelta(t, 12, w.paidFor(r.cfg.Spool), 1e-6)
	})
}

func TestTabletsFromOneImageEachCountAndTheImageOnce(t *testing.T) {
	w := newWorld(t)
	film := w.film(2, 0.25)
	watch := func(spool string) *rider {
		r := w.rider(withSpool(spool), withCellular(w))
		r.play(r.watch(0), film, 0, 2)
		r.halt()
		return r
	}
	image := watch(t.TempDir())
	require.InDelta(t, 3*0.5, w.paidFor(watch(image.copied()).cfg.Spool, watch(image.copied()).cfg.Spool), 1e-6)
}

func TestOnlyTheOriginsReceiptSettlesAMeter(t *testing.T) {
	w := newWorld(t)
	r, meter := w.rider(), viewing.Meter{Claim: viewing.Claim{Meter: 7}}
	meter.Add(viewing.Entry{Month: "2030-01", Title: "film", Seconds: 4})
	for _, signedFor := range []uint64{8, 7} {
		r.goTo(w.ap(&fakeAP{index: int32(signedFor), claim: func(*http.Request, viewing.Claim) (viewing.Receipt, error) {
			receipt := viewing.Receipt{Saved: 1}
			receipt.Signature = w.authority.Sign(trust.DomainViewing, receipt.Message(signedFor)).Signature
			return receipt, nil
		}}))
		err := r.claim(&meter)
		require.Equal(t, signedFor == 7, meter.IsSettled(), err)
	}
}

func TestAnEarlierReleasesMeterIsStillSent(t *testing.T) {
	w := newWorld(t)
	spool, entries := t.TempDir(), []viewing.Entry{{Month: "2030-01", Title: "film", Seconds: 4}}
	old := viewing.Meter{Claim: viewing.Claim{Meter: 7, Statements: []viewing.Statement{{Number: 1, Entries: entries}}}, Last: 1, Open: entries}
	require.NoError(t, w.unrun(spool).spool.Save(meter.OldViewingFile, old))
	require.InDelta(t, 8, w.paidFor(spool), 1e-6)
}

func TestADamagedMeterRepeatsNoReportedTime(t *testing.T) {
	w := newWorld(t)
	w.film(2, 4)
	dir := t.TempDir()
	r := w.rider(withSpool(dir)).goTo(w.ap(&fakeAP{}))
	view := path.Dir(w.call(http.MethodGet, r.address()+TitlePath("film")+"?reports=1", "").Request.URL.Path)
	// run reports some totals, restarts, and gives the time that was counted.
	run := func(damage bool, totals ...int) float64 {
		r.letPass(600)
		for _, shown := range totals {
			require.Equal(t, http.StatusOK, w.call(http.MethodPut, r.address()+view, fmt.Sprintf(`{"shown":%d}`, shown)).StatusCode)
		}
		r.halt()
		counted := r.reporter.Totals()[experience.PlayedSeconds]
		if damage {
			file := r.spool.Path(fmt.Sprintf("%016x%s", r.meters.Viewing.Current().Claim.Meter, meter.ViewingSuffix))
			require.NoError(t, os.WriteFile(file, []byte("damaged"), 0o600))
			require.NoError(t, os.WriteFile(file+spool.TwinSuffix, []byte("damaged"), 0o600))
		}
		r = w.rider(withSpool(dir))
		return counted
	}
	require.InDelta(t, 600, run(true, 600), 1e-6)
	require.InDelta(t, 5, run(false, 605, 610), 1e-6, "with no other meter")
	require.InDelta(t, 90, run(true, 700), 1e-6, "the same damage costs nothing more")
	require.InDelta(t, 5, run(false, 705, 710), 1e-6, "with an older meter")
}

func TestAReportThatCantBeSavedIsNotRepeatedAfterARestart(t *testing.T) {
	w := newWorld(t)
	w.film(2, 4)
	spool := t.TempDir()
	r := w.rider(withSpool(spool), withCellular(w))
	var unwritable atomic.Bool
	r.readOnlyWhile(&unwritable)
	view := path.Dir(w.call(http.MethodGet, r.address()+TitlePath("film")+"?reports=1", "").Request.URL.Path)
	report := func(body string) int { return w.call(http.MethodPut, r.address()+view, body).StatusCode }
	r.letPass(605)
	require.Equal(t, http.StatusOK, report(`{"shown":100}`))
	unwritable.Store(true)
	require.Equal(t, http.StatusServiceUnavailable, report(`{"shown":600}`))
	r.halt()
	claimable := r.reporter.Totals()[experience.PlayedSeconds]

	r = w.rider(withSpool(spool))
	require.Equal(t, http.StatusOK, report(`{"shown":605}`))
	require.InDelta(t, 605, w.paidFor(r.copied()), 1e-6)
	r.halt()
	require.InDelta(t, 605, claimable+r.reporter.Totals()[experience.PlayedSeconds], 1e-6)
}
