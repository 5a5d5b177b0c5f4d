package console_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/browsertest"
)

// openWithBus shows a fleet whose one vehicle has fallen silent. It has stalled six times at one site, and once at none.
func openWithBus(t *testing.T) *browsertest.Browser {
	origin := newFakeOrigin()
	city := origin.mux
	origin.mux = http.NewServeMux()
	origin.mux.Handle("/", city)
	origin.mux.Handle(fleetapi.PathPassengers, wire.Query(wire.JSON, func(*http.Request) (fleetapi.Groups, error) {
		return fleetapi.Groups{Lines: []fleetapi.Group{}, Vehicles: []fleetapi.Group{{Name: "Bus 12", UnheardSeconds: 73, Suspects: []fleetapi.Suspect{}}}}, nil
	}))
	origin.mux.Handle(fleetapi.PathIncidents, wire.Query(wire.JSON, func(r *http.Request) (fleetapi.History[fleetapi.Incident], error) {
		found := fleetapi.History[fleetapi.Incident]{Rows: []fleetapi.Incident{}, Missing: []fleetapi.Gap{}}
		if r.URL.Query().Get("vehicle") != "Bus 12" {
			return found, nil
		}
		found.Rows = append(found.Rows, fleetapi.Incident{Kind: "stall", Vehicle: "Bus 12", Seconds: 1})
		for i := range 6 {
			found.Rows = append(found.Rows, fleetapi.Incident{Kind: "stall", Vehicle: "Bus 12", Seconds: float64(11 + i), Site: "Quay", Lon: 10.101, Lat: 50.1})
		}
		return found, nil
	}))
	origin.mux.Handle(fleetapi.PathSiteHistory, wire.Query(wire.JSON, func(*http.Request) (fleetapi.History[fleetapi.SiteSums], error) {
		rows := []fleetapi.SiteSums{{Name: "busy", UpSeconds: 9, ServedBytes: 9, RadioMbps: 5, BackhaulMbps: 5, UplinkMbps: 5}, {Name: "dark", DownSeconds: 9}}
		return fleetapi.History[fleetapi.SiteSums]{Rows: rows, Missing: []fleetapi.Gap{}}, nil
	}))
	b := browsertest.Start(t)
	b.Do(chromedp.Navigate(startGateway(t, origin).URL()))
	b.WaitFor(`state.sites.length && byId("groups").textContent`)
	return b
}

func TestAVehicleThatTheSearchFindsHasItsIncidentsFound(t *testing.T) {
	b := openWithBus(t)
	b.Do(chromedp.SendKeys(chromedp.CSS("#group"), "bus 12"))
	b.WaitFor(`document.querySelector("#groups > button")`)
	b.Tap("#groups > button")
	b.WaitFor(`byId("past-vehicle").value && !byId("incidents").textContent.includes("Searching")`)
	require.Equal(t, 7, browsertest.Eval[int](b, `document.querySelectorAll("#incidents button").length`))
}

func TestAClickOnAnIncidentShowsThatOne(t *testing.T) {
	b := openWithBus(t)
	browsertest.Eval[string](b, `byId("past-vehicle").value = "Bus 12"`)
	b.Tap("#past button")
	b.WaitFor(`byId("incidents").querySelector("table")`)
	tipOf := func(row int) string { // The map is drawn again meanwhile.
		return browsertest.Eval[string](b, fmt.Sprintf(`document.querySelectorAll("#incidents button")[%d].click();
			followSites(state.sites.slice(1));
			document.querySelector(".tip:not([hidden])")?.textContent ?? ""`, row))
	}
	for row := range 6 {
		tip := tipOf(row)
		require.Regexp(t, fmt.Sprintf("^Bus 12: stall, %d s", 16-row), tip)
		require.Contains(t, tip, "and 5 more here")
	}
	require.Empty(t, tipOf(6), "it has no place")
}

func TestAVehicleThatIsNotHeardDoesNotLookHealthy(t *testing.T) {
	require.Contains(t, browsertest.Eval[string](openWithBus(t), `document.querySelector("#groups .warn").textContent`), "not heard for 70 s")
}

func TestASiteWithNoDataIsNotRankedAsZero(t *testing.T) {
	b := openWithBus(t)
	for _, rank := range []string{"hits", "radio", "backhaul", "uplink", "upgrade"} {
		shown := browsertest.Eval[string](b, `byId("rank").value = "`+rank+`"; rankSites().then(() => byId("ranked").textContent)`)
		require.Contains(t, shown, "darknot measured", rank)
		require.NotContains(t, shown, "busynot measured", rank)
	}
}
