package tablet

import (
	"crypto/rand"
	"net/http"
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/viewing"
	"velmora.example/roadside.git/tablet/internal/meter"
	"velmora.example/roadside.git/tablet/internal/seat"
)

func TestAReportNeverCountsTwiceHoweverManyViewsHaveEnded(t *testing.T) {
	w := newWorld(t)
	for later, want := range map[int]struct {
		status  int
		seconds float64
	}{seat.RememberedViews + 1: {http.StatusOK, 40}, meter.RememberedEnds + 1: {http.StatusGone, 30}} {
		view := "/views/" + rand.Text()
		r := w.rider(withSpool(t.TempDir()))
		report := func(status int, body string) {
			require.Equal(t, status, w.call(http.MethodPut, r.address()+view, body).StatusCode)
		}
		report(http.StatusOK, `{"shown":30,"title":"film"}`) // The answer is lost.
		for range later {
			r.meters.Viewing.EndView(rand.Text())
		}
		r.halt()
		r = w.rider(withSpool(r.cfg.Spool))
		report(want.status, `{"shown":35,"title":"film"}`)
		report(want.status, `{"shown":40,"title":"film","counted":35}`)
		r.halt()
		require.InDelta(t, want.seconds, w.paidFor(r.cfg.Spool), 1e-6, "after %d", later)
	}
}

func TestEachPartOfAMeterIsClaimedWithTheTabletsClock(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w, claims := newWorld(t), make(chan viewing.Claim, 8)
		r := w.rider().goTo(w.ap(&fakeAP{claim: func(_ *http.Request, claim viewing.Claim) (viewing.Receipt, error) {
			claims <- claim
			return viewing.Receipt{}, nil
		}}))
		meter := viewing.NewMeter(7)
		for i := range 100 {
			meter.Add(viewing.Entry{Month: "2030-01", Title: []string{"a", "b"}[i%2], Seconds: 1})
		}
		require.NoError(t, r.claim(&meter))
		var seconds float64
		for range len(claims) {
			claim := <-claims
			require.WithinDuration(t, time.Now(), time.Unix(claim.Clock, 0), time.Minute)
			for _, e := range claim.Statements[0].Entries {
				seconds += e.Seconds
			}
		}
		require.InDelta(t, 100, seconds, 1e-6)
	})
}

func TestAClockThatWasWrongStaysInDoubtAfterItIsPutRight(t *testing.T) {
	w := newWorld(t)
	for behind, doubted := range map[time.Duration]bool{time.Minute: false, 90 * 24 * time.Hour: true} {
		r := w.rider(withSpool(t.TempDir()))
		r.meters.NoteOriginsClock(time.Now().Add(behind))
		require.Equal(t, http.StatusOK, w.call(http.MethodPut, r.address()+"/views/"+rand.Text(), `{"shown":30,"title":"film"}`).StatusCode)
		r.halt()
		claims := make(chan viewing.Claim, 8)
		r = w.rider(withSpool(r.cfg.Spool)).goTo(w.ap(&fakeAP{claim: func(_ *http.Request, claim viewing.Claim) (viewing.Receipt, error) {
			claims <- claim
			return viewing.Receipt{}, nil
		}}))
		r.meters.NoteOriginsClock(time.Now())
		for _, meter := range w.unrun(r.cfg.Spool).meters.Viewing.EarlierRuns() {
			require.NoError(t, r.claim(meter))
		}
		require.Equal(t, doubted, (<-claims).Clock == 0, behind)
	}
}

func TestTheFirstReportOfAnEndedViewCountsOnATabletThatHasForgottenOthers(t *testing.T) {
	w := newWorld(t)
	w.film(2, 4)
	r := w.rider(withSpool(t.TempDir()), withCellular(w))
	require.InDelta(t, 30, r.reportAfterEnds(meter.RememberedEnds+1, 0, http.StatusOK), 1e-6)
}

func TestAReportAfterAThousandLaterViewsIsRefused(t *testing.T) {
	w := newWorld(t)
	w.film(2, 4)
	require.Zero(t, w.rider(withSpool(t.TempDir()), withCellular(w)).reportAfterEnds(0, meter.RememberedEnds+1, http.StatusGone))
}

// reportAfterEnds ends a view between so many others, and gives what counts of its first report, of 30 s.
func (r *rider) reportAfterEnds(before, after, status int) float64 {
	endOthers := func(n int) {
		for range n {
			r.meters.Viewing.EndView(rand.Text())
		}
	}
	endOthers(before)
	view := path.Dir(r.w.call(http.MethodGet, r.address()+TitlePath("film")+"?reports=1", "").Request.URL.Path)
	for range seat.RememberedViews + 1 {
		r.beginFilm()
	}
	endOthers(after)
	require.Equal(r.w, status, r.w.call(http.MethodPut, r.address()+view, `{"shown":30,"title":"film"}`).StatusCode)
	r.halt()
	return r.w.paidFor(r.cfg.Spool)
}

func TestATabletStartsWithMoreViewsThanItKeeps(t *testing.T) {
	w := newWorld(t)
	killed := w.unrun(t.TempDir())
	for range seat.RememberedViews + 1 { // It had saved a new one, and not yet deleted the oldest.
		require.NoError(t, killed.spool.Save(rand.Text()+seat.ViewSuffix, seat.SavedView{}))
	}
	require.Len(t, w.unrun(killed.engine.cfg.Spool).seats.Own.Views.Describe(), seat.RememberedViews)
}
