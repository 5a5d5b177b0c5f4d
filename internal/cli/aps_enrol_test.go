package cli_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

func (d desk) sites() map[string]fleetapi.Site {
	var aps []fleetapi.AP
	require.NoError(d.t, json.Unmarshal([]byte(d.do("aps", "--json")), &aps))
	sites := map[string]fleetapi.Site{}
	for _, ap := range aps {
		sites[ap.Name] = ap.Site
	}
	return sites
}

func TestASiteChangesOnlyInWhatIsStated(t *testing.T) {
	d := newDesk(t, fleet.Config{}.Mount)
	d.do("aps", "add", "--list", d.write("old.csv", "name,lon,lat,district,storage_gb,backhaul_mbps", "Quay,10.01,50,North,1,2", "Mill,10.02,50,South,500,100"))
	want := d.sites()

	d.do("aps", "add", "--list", d.write("bare.csv", "name,lon,lat", "Quay,10.01,50", "Mill,10.02,50", "Gate,10.03,50"))
	want["Gate"] = fleetapi.Site{Name: "Gate", Lon: 10.03, Lat: 50, District: "other", StorageGB: 200, BackhaulMbps: 20}
	require.Equal(t, want, d.sites())

	d.do("aps", "add", "--list", d.write("gaps.csv", "name,lon,lat,district,backhaul_mbps", "Quay,10.01,50,,n/a", "Mill,10.02,50,East,50"))
	d.do("aps", "add", "Quay", "--lon", "10.01", "--lat", "50", "--storage-gb", "3")
	want["Mill"] = fleetapi.Site{Name: "Mill", Lon: 10.02, Lat: 50, District: "East", StorageGB: 500, BackhaulMbps: 50}
	want["Quay"] = fleetapi.Site{Name: "Quay", Lon: 10.01, Lat: 50, District: "North", StorageGB: 3, BackhaulMbps: 2}
	require.Equal(t, want, d.sites())
}
