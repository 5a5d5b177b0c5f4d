package console_test

import (
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/base/browsertest"
)

var quietTablets = fleetapi.Devices{
	Tablets: fleetapi.DeviceCounts{Heard: 59_960, Quiet: 40}, Matches: 40,
	List: []fleetapi.Device{{Kind: "tablet", Name: "seat-9", Vehicle: hostile, State: fleetapi.DeviceQuiet, Version: "v1.2", LastContact: time.Now()}},
}

func TestThePageNamesQuietDevices(t *testing.T) {
	b := browsertest.Start(t)
	b.Do(chromedp.Navigate(startGateway(t, newFakeOrigin()).URL()))
	b.WaitFor(`byId("devices").textContent`)
	shown := browsertest.Eval[string](b, `byId("devices").textContent`)
	for _, want := range []string{"59,960", "seat-9, " + hostile, "v1.2", "and 39 more"} {
		require.Contains(t, shown, want)
	}
}
