package console_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/browsertest"
)

func TestAPastStallIsFoundInTheBrowsersZoneAndShownOnTheMap(t *testing.T) {
	origin, stalled := newFakeOrigin(), time.Date(2030, 1, 7, 12, 40, 0, 0, time.UTC)
	origin.mux.Handle(fleetapi.PathIncidents, wire.Query(wire.JSON, func(r *http.Request) (found fleetapi.History[fleetapi.Incident], err error) {
		if r.URL.RawQuery != "line=17&limit=200&from=2030-01-07T12%3A30%3A00.000Z&to=2030-01-07T12%3A50%3A00.000Z" {
			return found, wire.Errorf(http.StatusInternalServerError, "the history can't be read: %s", r.URL.RawQuery)
		}
		found.Missing = []fleetapi.Gap{{Period: fleetapi.Period{From: stalled, To: stalled.Add(time.Minute)}}}
		found.Rows = []fleetapi.Incident{{
			Period: found.Missing[0].Period, Kind: "stall", Vehicle: hostile, Line: "17", Seconds: 60, Cause: "no-signal", Site: "Quay", Next: hostile, Lon: 10.101, Lat: 50.1,
		}}
		return found, nil
	}))
	origin.mux.Handle(fleetapi.PathSiteHistory, wire.Query(wire.JSON, func(r *http.Request) (fleetapi.History[fleetapi.SiteSums], error) {
		return fleetapi.History[fleetapi.SiteSums]{Missing: []fleetapi.Gap{}, Rows: []fleetapi.SiteSums{{Name: r.URL.Query().Get("rank") + hostile, BackhaulWorth: 0.5}}}, nil
	}))
	b := browsertest.Start(t, chromedp.Env("TZ=Asia/Kolkata"))
	b.Do(chromedp.Navigate(startGateway(t, origin).URL()))
	b.WaitFor(`document.querySelector(".legend").textContent.includes("down (720)")`)
	text := func(selector string) string {
		return browsertest.Eval[string](b, `document.querySelector("`+selector+`").textContent`)
	}

	b.Tap("#past button")
	b.WaitFor(`byId("incidents").textContent.includes("can't be read")`)
	browsertest.Eval[string](b, `byId("past-line").value = "17", byId("past-time").value = "2030-01-07T18:10"`)
	b.Tap("#past button")
	b.WaitFor(`byId("incidents").querySelector("table")`)
	require.Contains(t, text("#incidents"), "The history is incomplete")
	for _, want := range []string{hostile + ", line 17: stall, 60 s", "6:10:00", "between Quay and " + hostile, "no cellular signal"} {
		require.Contains(t, text(".tip"), want)
	}

	browsertest.Eval[string](b, `byId("rank").value = "upgrade"`)
	b.Tap("#ranking button")
	b.WaitFor(`byId("ranked").querySelector("table")`)
	require.Contains(t, text("#ranked"), "upgrade"+hostile+"worth 0.500")
	require.Zero(t, browsertest.Eval[int](b, `document.querySelectorAll("img, script:not([src])").length`))
}
