package report_test

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/browsertest"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/citygen"
	"velmora.example/roadside.git/internal/sim/report"
	"velmora.example/roadside.git/internal/sim/score"
)

const hostile = `</script><script>document.title="run"</script><img src=x onerror="document.title='run'"><!--`

// starvedTown has too little disk and backhaul, so that more of either must help.
func starvedTown(t *testing.T) (*scenario.City, *scenario.Live) {
	c := citygen.Town()
	c.Titles, c.DiskShare, c.Physics.BackhaulMbps = 30, 0.05, 3
	c.ScoredS = 900 // in two minutes, one view moves the late share as much as three more access points do
	city, live, err := citygen.Generate(c)
	require.NoError(t, err)
	city.Districts[0] = hostile
	for i := range city.Titles {
		city.Titles[i].Name = hostile + city.Titles[i].Name
	}
	for i := range city.APs {
		city.APs[i].Name = hostile + city.APs[i].Name
	}
	return city, live
}

func open(t *testing.T, r *report.Report) *browsertest.Browser {
	var html bytes.Buffer
	require.NoError(t, r.WriteHTML(&html))
	path := filepath.Join(t.TempDir(), "report.html")
	require.NoError(t, os.WriteFile(path, html.Bytes(), 0o644))

	b := browsertest.Start(t)
	b.Do(chromedp.Navigate("file://" + path))
	b.WaitFor(`byId("assumptions").textContent && document.querySelector("canvas").width > 300`)
	return b
}

func text(b *browsertest.Browser, id string) string {
	return browsertest.Eval[string](b, `byId("`+id+`").innerText`)
}

func TestReport(t *testing.T) {
	city, live := starvedTown(t)
	r, err := report.Build(t.Context(), city, live, report.Options{Name: hostile, Progress: func(string) {}})
	require.NoError(t, err)

	sameCity, sameLive := starvedTown(t)
	require.Equal(t, sameCity, city, "upgrades must leave the scenario alone")
	require.Equal(t, sameLive, live)
	require.Len(t, r.Upgrades, 3)
	for _, upgrade := range r.Upgrades {
		require.Equal(t, r.Result.ScoredChunks, upgrade.ScoredChunks)
		require.Less(t, upgrade.LateShare, r.Result.LateShare, upgrade.Name)
	}
	var late float64
	for _, site := range r.Sites {
		late += site.LateShare * float64(site.ScoredChunks)
	}
	require.InDelta(t, r.Result.LateShare*float64(r.Result.ScoredChunks), late, 0.01)
	require.Positive(t, r.Copies[0].ByPosition[0])

	for i := len(r.Sites); i < 12_000; i++ {
		r.Sites = append(r.Sites, report.Site{Name: "more", Lon: -30 + float64(i%120)/500, Lat: 40 + float64(i/120)/700})
	}
	b := open(t, r)
	require.Equal(t, hostile+": roadside planning report", browsertest.Eval[string](b, "document.title"))
	require.Zero(t, browsertest.Eval[int](b, `document.images.length`))
	for _, id := range []string{"weakest", "districts", "copies"} {
		require.Contains(t, browsertest.Eval[string](b, `byId("`+id+`").textContent`), hostile)
	}
	require.Contains(t, browsertest.Eval[string](b, `byId("summary").textContent`), "12,000 access points")
	require.InDelta(t, 100*r.Result.LateShare, browsertest.Eval[float64](b, `parseFloat(byId("figures").textContent)`), 0.051)
	require.Equal(t, 5, browsertest.Eval[int](b, `document.querySelectorAll("#upgrades tr").length`))
	b.Screenshot("report-test")
	best := slices.MinFunc(r.Upgrades, func(a, b report.Upgrade) int { return cmp.Compare(a.LateShare, b.LateShare) })
	require.Contains(t, text(b, "upgrades"), "The best of these is "+best.Name)

	const wheelIsThePages = `byId("map").dispatchEvent(new WheelEvent("wheel", {deltaY: 50, cancelable: true, ctrlKey: %t}))`
	require.True(t, browsertest.Eval[bool](b, fmt.Sprintf(wheelIsThePages, false)))
	require.False(t, browsertest.Eval[bool](b, fmt.Sprintf(wheelIsThePages, true)))
	require.True(t, browsertest.Eval[bool](b, `lateScale.classOf(lateChunks(weakest[0])) === lateScale.classes.length - 1`))
}

func TestReportOfACityThatStartsWithNoTitles(t *testing.T) {
	city, live, err := citygen.Generate(citygen.Town())
	require.NoError(t, err)
	for i := range city.Titles {
		city.Titles[i].Status = scenario.StatusNew
	}
	live.Events = []scenario.Event{{Kind: scenario.Release}}
	r, err := report.Build(t.Context(), city, live, report.Options{SkipUpgrades: true, Progress: func(string) {}})
	require.NoError(t, err)
	require.NotEmpty(t, r.Copies)
}

func TestReportSaysWhatWasSimulatedAndFitsAPhone(t *testing.T) {
	city, live, err := citygen.Generate(citygen.Town().WithLadder())
	require.NoError(t, err)
	for i := range city.APs {
		city.APs[i].StorageGB *= 100
	}
	live.Events = []scenario.Event{{At: 5, Kind: scenario.APDown}, {At: 6, Kind: scenario.APDown, Target: 1}, {At: 9, Kind: scenario.APUp}}
	r, err := report.Build(t.Context(), city, live, report.Options{Progress: func(string) {}})
	require.NoError(t, err)
	r.Result.Uncovered.ScoredChunks = 1200
	for i := range r.Sites {
		r.Sites[i].Shares = score.Shares{ScoredChunks: 100}
	}
	r.Sites[5].Shares = score.Shares{ScoredChunks: 1000, LateShare: 0.08}

	b := open(t, r)
	require.Equal(t, "The run includes a power cut at 2 access points (from 5 s) and the return of 1 access point (from 9 s).", text(b, "events"))
	require.Contains(t, text(b, "uncovered"), "Uncovered: 1,200 chunks")
	require.Contains(t, text(b, "flattery"), "One disk holds all of this catalogue")
	require.Contains(t, text(b, "flattery"), "The radios are ideal")
	require.Contains(t, text(b, "assumptions"), "8 titles in 4 picture sizes")
	require.Equal(t, 1, browsertest.Eval[int](b, `document.querySelectorAll("#weakest button").length`))

	b.Do(chromedp.EmulateViewport(390, 800, chromedp.EmulateTouch))
	b.Tap("#weakest button")
	b.WaitFor(`document.querySelector("#map .tip:not([hidden])")?.innerText.includes("80 of 1,000 chunks late")`)
	require.LessOrEqual(t, browsertest.Eval[int](b, `document.documentElement.scrollWidth`), 390)
	const fiveLines = 110
	require.Less(t, browsertest.Eval[int](b, `document.querySelector("#upgrades tr:last-child").offsetHeight`), fiveLines)
	b.Screenshot("report-narrow")
}

func TestTheMapKeepsRedForTheWorstAndTheViewingIsSaidToBeMadeUp(t *testing.T) {
	city, live, err := citygen.Generate(citygen.Town())
	require.NoError(t, err)
	r, err := report.Build(t.Context(), city, live, report.Options{SkipUpgrades: true, Progress: func(string) {}})
	require.NoError(t, err)
	for i := range r.Sites {
		r.Sites[i].Shares = score.Shares{ScoredChunks: 1000, LateShare: 0.003}
	}
	r.Sites[5].Shares = score.Shares{ScoredChunks: 2000, LateShare: 0.5}
	b := open(t, r)
	require.Equal(t, []string{"#8fc3a6", "#b3202c"}, browsertest.Eval[[]string](b, `[3, 1000].map((late) => lateScale.classes[lateScale.classOf(late)].colour)`))
	require.Contains(t, text(b, "assumptions"), "made up")
}
