package cli_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

// loadList imports a list of access points on one street, with the given rows of titles, and loads that.
func (d desk) loadList(list string, titles ...string) string {
	d.write("nodes.csv", "node,lon,lat", "a,10,50", "b,10.01,50", "c,10.02,50", "d,10.03,50")
	roads := d.write("roads.csv", "from,to,length_m,speed_kmh", "a,b,715,30", "b,a,715,30", "b,c,715,30", "c,b,715,30", "c,d,715,30", "d,c,715,30")
	city := filepath.Join(d.t.TempDir(), "city")
	catalogue := d.write("titles.csv", append([]string{"title,chunks,forecast,status", "other,30,50,live"}, titles...)...)
	out, err := run(d.t, "import", city, "--map", filepath.Dir(roads), "--aps", list, "--titles", catalogue, "--history", "300", "--warmup", "0", "--scored", "300")
	require.NoError(d.t, err, out)
	return d.do("load", city)
}

var listReaders = map[string]func(desk, string) string{
	"load":    func(d desk, list string) string { return d.loadList(list) },
	"aps add": func(d desk, list string) string { return d.do("aps", "add", "--list", list) },
}

func TestAListUndoesALaterCommandOnlyWhereItHasChanged(t *testing.T) {
	for name, read := range listReaders {
		t.Run(name, func(t *testing.T) {
			const heading, mill = "name,lon,lat,district,storage_gb,backhaul_mbps", "Mill,10.02,50,,,"
			d := newDesk(t, fleet.Config{}.Mount)
			read(d, d.write("monday.csv", heading, "Quay,10.01,50,North,500,50", mill))
			for name, lon := range map[string]string{"Quay": "10.0101", "Mill": "10.0201"} {
				d.do("aps", "add", name, "--lon", lon, "--lat", "50", "--district", "East", "--storage-gb", "1000", "--backhaul-mbps", "2")
			}
			want := d.sites()
			require.Contains(t, read(d, d.write("tuesday.csv", heading, "Quay,10.01,50,North,500,50", mill)), "the file differs: Quay, Mill")
			require.Equal(t, want, d.sites())
			read(d, d.write("wednesday.csv", "name,lon,lat", "Quay,10.01,50", "Mill,10.02,50"))
			require.Equal(t, want, d.sites())

			read(d, d.write("thursday.csv", heading, "Quay,10.01,50,North,200,50", "Mill,10.02,50,West,,20"))
			want["Quay"] = fleetapi.Site{Name: "Quay", Lon: 10.0101, Lat: 50, District: "East", StorageGB: 200, BackhaulMbps: 2}
			want["Mill"] = fleetapi.Site{Name: "Mill", Lon: 10.0201, Lat: 50, District: "West", StorageGB: 1000, BackhaulMbps: 20}
			require.Equal(t, want, d.sites())
		})
	}
}

func TestAListsFlagsUndoALaterCommandOnlyWhereTheyHaveChanged(t *testing.T) {
	d := newDesk(t, fleet.Config{}.Mount)
	list := d.write("aps.csv", "name,lon,lat", "Quay,10.01,50", "Mill,10.02,50")
	d.do("aps", "add", "--list", list, "--storage-gb", "64", "--backhaul-mbps", "10")
	d.do("aps", "add", "Quay", "--lon", "10.01", "--lat", "50", "--storage-gb", "1000", "--backhaul-mbps", "2")
	want := d.sites()
	require.Contains(t, d.do("aps", "add", "--list", list, "--storage-gb", "64", "--backhaul-mbps", "10"), "the file differs: Quay")
	require.Equal(t, want, d.sites())

	d.do("aps", "add", "--list", list, "--storage-gb", "128", "--backhaul-mbps", "10")
	for name, site := range want {
		site.StorageGB = 128
		want[name] = site
	}
	require.Equal(t, want, d.sites())
}

func TestANewRowsSpellingRenamesNoDistrict(t *testing.T) {
	for name, read := range listReaders {
		t.Run(name, func(t *testing.T) {
			const heading, quay, mill = "name,lon,lat,district", "Quay,10.01,50,north", "Mill,10.02,50,north"
			d := newDesk(t, fleet.Config{}.Mount)
			read(d, d.write("monday.csv", heading, quay, mill))
			d.do("aps", "add", "Mill", "--lon", "10.02", "--lat", "50", "--district", "south")
			require.Contains(t, read(d, d.write("tuesday.csv", heading, "Abbey,10.03,50,North", quay, mill)), "the file differs: Mill;")
			for site, district := range map[string]string{"Abbey": "north", "Quay": "north", "Mill": "south"} {
				require.Equal(t, district, d.sites()[site].District, site)
			}
		})
	}
}

func TestAListInAnotherSpellingIsNoNewsOnceItsDistrictHasGone(t *testing.T) {
	for name, read := range listReaders {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t, fleet.Config{}.Mount)
			list := d.write("aps.csv", "name,lon,lat,district", "Quay,10.01,50,North", "Mill,10.02,50,East")
			for _, district := range []string{"north", "south"} {
				d.do("aps", "add", "Quay", "--lon", "10.01", "--lat", "50", "--district", district)
				read(d, list)
				require.Equal(t, district, d.sites()["Quay"].District)
			}
		})
	}
}

func TestAListBringsASiteFromAnotherSpellingOfItsDistrict(t *testing.T) {
	for name, read := range listReaders {
		for _, spelling := range []string{"North", "NORTH"} {
			t.Run(name+" "+spelling, func(t *testing.T) {
				const heading, quay, mill = "name,lon,lat,district", "Quay,10.01,50,", "Mill,10.02,50,"
				d := newDesk(t, fleet.Config{}.Mount)
				read(d, d.write("monday.csv", heading, quay+"North", mill+"North"))
				d.do("aps", "add", "Pier", "--lon", "10.03", "--lat", "50", "--district", "north")
				list := d.write("tuesday.csv", heading, quay+spelling, mill+spelling, "Pier,10.03,50,"+spelling)
				require.NotContains(t, read(d, list), "the file differs")
				require.Equal(t, "North", d.sites()["Pier"].District)

				d.do("aps", "add", "Pier", "--lon", "10.03", "--lat", "50", "--district", "north")
				require.Contains(t, read(d, list), "the file differs: Pier;")
				require.Equal(t, "north", d.sites()["Pier"].District)
			})
		}
	}
}
