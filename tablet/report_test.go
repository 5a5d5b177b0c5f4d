package tablet

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/model/experience"
	"velmora.example/roadside.git/internal/model/viewing"
	"velmora.example/roadside.git/tablet/internal/meter"
	"velmora.example/roadside.git/tablet/internal/server"
)

func (r *rider) reported() (report *experience.Report) {
	r.locked(func() { report = r.reporter.TakeNow(r.situation()) })
	return report
}

func TestAStallIsReportedWhileItLastsAndAPauseIsNone(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		film, release := w.film(4, 0.1), make(chan struct{})
		slow := w.ap(&fakeAP{send: func(rw http.ResponseWriter, r *http.Request, ask apapi.Ask, rest []byte) {
			if ask.Request.Chunk.Index == 3 {
				select {
				case <-release:
				case <-r.Context().Done():
				}
			}
			_, _ = rw.Write(rest)
		}})
		r := w.rider(func(c *Config) { c.Vehicle, c.Physics.StartupS = "bus 12", 0.5 }).goTo(slow)
		v := r.watch(0)
		r.play(v, film, 0, 2)
		time.Sleep(1500 * time.Millisecond)
		r.play(v, film, 2, 3)
		report := r.reported()
		require.Equal(t, "bus 12", report.Vehicle)
		require.Zero(t, report.Figures[experience.Stalls])
		require.EqualValues(t, 1, report.Figures[experience.Starts])
		require.InDelta(t, 0.3, report.Figures[experience.InRung(0)], 1e-3)

		go func() {
			defer close(release)
			r.until(func() bool { return r.reporter.UnsentNow()[experience.StalledSeconds] > 1 })
		}()
		r.play(v, film, 3, 4)
		require.EqualValues(t, 1, r.reported().Figures[experience.Stalls])
		r.play(v, film, 3, 4) // A second read is no more viewing.
		r.locked(func() { require.InDelta(t, 0.4, r.meters.Viewing.Current().Open[0].Seconds, 1e-3) })
	})
}

func TestAccessPointsOfTheRouteThatAreNotJoinedAreReported(t *testing.T) {
	w := newWorld(t)
	r := w.rider()
	r.SetRoute([]int32{4, 5, 6})
	r.goTo(w.ap(&fakeAP{index: 4})).goTo(w.ap(&fakeAP{index: 6}))
	want := []experience.Pass{{AP: experience.NoAP}, {AP: 4}, {AP: 5, Missed: true}, {AP: 6}}
	report := r.reported()
	require.Equal(t, want, report.Passes)
	r.locked(func() { r.reporter.PutBack(report) })
	again := r.reported()
	again.Age = report.Age
	require.Equal(t, report, again)
	require.Equal(t, want[3:], r.reported().Passes)
}

func TestViewingTimeOutlastsARestart(t *testing.T) {
	w := newWorld(t)
	film, spool := w.film(2, 0.25), t.TempDir()
	r := w.rider(withSpool(spool), withCellular(w))
	r.play(r.watch(0), film, 0, 2)
	r.halt()
	r = w.rider(withSpool(spool))
	require.Len(t, r.meters.Viewing.EarlierRuns(), 1)
	for _, meter := range r.meters.Viewing.EarlierRuns() {
		require.Equal(t, []viewing.Entry{{Month: viewing.MonthOf(time.Now()), Title: "film", Seconds: 0.5}}, meter.Open)
	}
}

func TestTheCellularCapHoldsAcrossRestartsAndSaysSo(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		const limit = 5 * chunkBytes
		w := newTown(t)
		film, spool := w.film(20, 0.1), t.TempDir()
		options := []func(*Config){withSpool(spool), withCellular(w), func(c *Config) { c.CellularCap = limit }}
		r := w.rider(options...)
		v := r.watch(0)
		var err error
		for i := int32(0); err == nil; i++ {
			_, err = v.Chunk(r.limit(), i)
		}
		require.ErrorIs(t, err, ErrCellularCap)
		spent, _ := r.meters.Allowance.Read()
		require.InDelta(t, limit+chunkBytes, spent, chunkBytes, "the read that crosses the cap is the last")

		r = w.rider(options...) // The first is not stopped, as in a crash.
		address := r.address()
		refused := w.call(http.MethodGet, address+TitlePath("film"), "")
		require.Equal(t, http.StatusServiceUnavailable, refused.StatusCode)
		require.Equal(t, server.CauseCap, refused.Header.Get(server.CauseHeader))
		require.Contains(t, refused.body, "monthly cap on cellular data (100 kB in ")
		require.Contains(t, w.call(http.MethodGet, address+"/readyz", "").body, "monthly cap")
		require.Equal(t, http.StatusOK, w.call(http.MethodGet, address+"/healthz", "").StatusCode)
		metrics := w.call(http.MethodGet, address+"/metrics", "").body
		require.Contains(t, metrics, "roadside_tablet_cellular_bytes_total 0\n")
		require.Contains(t, metrics, "roadside_tablet_player_failures_total 1\n")

		r.goToSite()
		r.play(r.watch(0), film, 0, 20)
	})
}

func TestOnlyThisMonthsCellularCountsAndADamagedCountIsSpent(t *testing.T) {
	w := newWorld(t)
	film, spool := w.film(1, 0.1), t.TempDir()
	options := []func(*Config){withSpool(spool), withCellular(w), func(c *Config) { c.CellularCap = 1e6 }}
	r := w.rider(options...)
	r.halt()
	require.NoError(t, r.spool.Save(meter.CellularFile, map[string]int64{viewing.FirstMonth: 1e9}))
	r = w.rider(options...)
	r.play(r.watch(0), film, 0, 1)
	r.halt()

	require.NoError(t, os.WriteFile(filepath.Join(spool, meter.CellularFile), []byte("torn"), 0o600))
	require.ErrorIs(t, w.rider(options...).meters.Allowance.Refusal(), ErrCellularCap)
}

func TestALineIsReportedByItsNameInTheTimetable(t *testing.T) {
	w := newWorld(t)
	r := w.rider().goTo(w.apOnStreet(16, w.street("N5")))
	for _, typed := range []string{"n5", "name:N5"} {
		_, err := r.Follow(r.limit(), Route{Line: typed})
		require.NoError(t, err)
		require.Equal(t, "N5", r.reported().Line)
	}
}
