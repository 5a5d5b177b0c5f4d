package importer

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/geo"
	"velmora.example/roadside.git/internal/scenario"
)

// edition reads a list whose rows, with spaces between them, end in a longitude. A step of 0.001 is 71 m.
func edition(t *testing.T, rows string, registry Registry) (*scenario.City, error) {
	t.Helper()
	heading, rest, _ := strings.Cut(rows, " ")
	path := filepath.Join(t.TempDir(), "sites.csv")
	require.NoError(t, os.WriteFile(path, []byte(heading+",lon,lat\n"+strings.NewReplacer(" ", ",50\n", "(", " (").Replace(rest)+",50\n"), 0o600))
	city, _, err := ReadAPs(path, scenario.Reference(), registry)
	return city, err
}

func registryOf(t *testing.T, rows string, match Match) Registry {
	t.Helper()
	city, err := edition(t, rows, Registry{})
	require.NoError(t, err)
	registry := Registry{Match: match}
	for _, ap := range city.APs {
		registry.APs = append(registry.APs, Registered{Name: ap.Name, Position: geo.Position{Lon: ap.Lon, Lat: ap.Lat}})
	}
	return registry
}

func namesIn(city *scenario.City) string {
	var names []string
	for _, ap := range city.APs {
		names = append(names, ap.Name)
	}
	return fmt.Sprintf("%q", names)
}

func TestANewerListMovesAndDoublesNothing(t *testing.T) {
	const named, unnamed = "id,name 11,Dock,10.01 12,Yard,10.02 13,Well,10.03", "note a,10.01 b,10.02 c,10.03"
	for name, c := range map[string]struct {
		older, newer string
		match        Match
		want         string // the names, or a part of the error
	}{
		"no names, one row less":     {unnamed, "note b,10.02 c,10.03", Refuse, `["line3" "line4"]`},
		"no names, one row more":     {unnamed, "note d,10.04 a,10.01 b,10.02", Refuse, `["line2 (2)" "line2" "line3"]`},
		"no names, then names":       {unnamed, named, Refuse, `["line2" "line3" "line4"]`},
		"no names, a new survey":     {unnamed, "note a,10.0103", Refuse, `"line2" is listed 21 m from where "line2"`},
		"a new row without its id":   {named, named + " ,Lane,10.04 15,Gate,10.05", Refuse, `["11" "12" "13" "Lane" "15"]`},
		"an id that comes twice":     {named, "id,name 11,Lane,10.04 11,Dock,10.01", Refuse, `["11 (2)" "11"]`},
		"a column before the id":     {named, "ap,id x,11,10.01 y,14,10.04", Refuse, `["11" "14"]`},
		"one name for several":       {"name Quay,10.01 Quay,10.02 Quay,10.03", "name Quay,10.03 Quay,10.02", Refuse, `["Quay (line 4)" "Quay (line 3)"]`},
		"another spelling":           {"ap North,10.01 7,10.02", "ap NORTH,10.01 7.0,10.02", Refuse, `["North" "7"]`},
		"a numbered neighbour":       {"name Quay,10.01", "name Quay(2),10.0104", Refuse, `["Quay (2)"]`},
		"beside a numbered one":      {"name Quay(2),10.01", "name Quay,10.0104", Refuse, `["Quay"]`},
		"numbered, a new survey":     {"name Hall(1),10 Hall(2),10.0002", "name Hall(1),10.00018 Hall(2),10.00038", Refuse, `["Hall (1)" "Hall (2)"]`},
		"one numbered, a survey":     {"name Hall,10 Hall(2),10.0002", "name Hall,10.00018 Hall(2),10.00038", Refuse, `["Hall" "Hall (2)"]`},
		"numbered for a namesake":    {"name Quay,10.01 Quay(2),10.02", "name Quay,10.0201", Refuse, `["Quay (2)"]`},
		"nearer to a numbered one":   {"name Quay,10 Quay(2),10.0005", "name Quay,10.0003", Refuse, `["Quay"]`},
		"at a numbered one":          {"name Quay,10 Quay(2),10.0005", "name Quay,10.00045", Refuse, `["Quay"]`},
		"the same, among others":     {"name Quay,10 Quay(2),10.0005", "ap,name x,Quay,10.0003 y,Quay,10.02", Refuse, `["Quay" "Quay (line 3)"]`},
		"namesakes side by side":     {"name Quay,10 Quay(2),10.0003", "name Quay,10.00022 Quay,9.9997", Refuse, `["Quay (2)" "Quay"]`},
		"a new survey":               {named, "id 11,10.0104 12,10.02", Refuse, `["11" "12"]`},
		"a second on the mast":       {named, "id 14,10.01 11,10.01", Refuse, `["14" "11"]`},
		"numbered afresh":            {named, "id 11,10.02 12,10.03", Refuse, `2 of 2 access points, so nothing was changed: "11" is listed 0 m from where "12"`},
		"numbered afresh, settled":   {named, "id 11,10.02 12,10.03 13,10.04", ByPosition, `["12" "13" "13 (2)"]`},
		"the id is dropped":          {named, "name Dock,10.01", Refuse, `"Dock" is listed 0 m from where "11"`},
		"moved":                      {named, "id 11,10.05 12,10.02", Refuse, "from where it is registered"},
		"surveyed onto a neighbour":  {"name West,10 East,10.0004", "name West,10.00035 East,10.00075", Refuse, `["West" "East"]`},
		"moved, with an id":          {"name Quay,10.01", "id,name 41,Quay,10.015", Refuse, `"Quay" is listed 357 m`},
		"moved, with an id, settled": {"name Quay,10.01", "id,name 41,Quay,10.015", ByName, `["Quay"]`},
		"new, with row numbers":      {"ap 1,10.01 2,10.02", "fid,ap 1,4,10.06 2,5,10.07", ByName, `["4" "5"]`},
		"in another region":          {named, "id 14,20", Refuse, "far from every registered"},
		"moved, settled":             {named, "id 11,10.02 12,10.01 14,10.03", ByName, `["11" "12" "14"]`},
	} {
		city, err := edition(t, c.newer, registryOf(t, c.older, c.match))
		if strings.HasPrefix(c.want, "[") {
			require.NoError(t, err, name)
			require.Equal(t, c.want, namesIn(city), name)
		} else {
			require.ErrorContains(t, err, c.want, name)
		}
	}
}

func TestAnImportOfANewerListKeepsTheRegisteredNames(t *testing.T) {
	city, err := edition(t, "note b,10.02 c,10.03", Registry{})
	require.NoError(t, err)
	require.NoError(t, registryOf(t, "note a,10.01 b,10.02 c,10.03", Refuse).Rename(city))
	require.Equal(t, `["line3" "line4"]`, namesIn(city))
}

func TestAnotherNameOnARetiredMastIsNewOnlyIfTheOperatorSaysSo(t *testing.T) {
	registry := registryOf(t, "id 11,10.01", Refuse)
	registry.APs[0].Retired = true
	_, err := edition(t, "id 14,10.01", registry)
	require.ErrorContains(t, err, "Give --match")
	for match, want := range map[Match]string{ByName: `["14"]`, ByPosition: `["11"]`} {
		registry.Match = match
		city, err := edition(t, "id 14,10.01", registry)
		require.NoError(t, err)
		require.Equal(t, want, namesIn(city))
	}
}

func TestAListWithSwappedAxesIsRefusedBesideTheRegistered(t *testing.T) {
	_, err := edition(t, "id 14,10.01", Registry{APs: []Registered{{Name: "11", Position: geo.Position{Lon: 50, Lat: 10}}}})
	require.ErrorContains(t, err, "latitude and longitude are swapped")
}

func TestANumberedNameElsewhereIsANewSite(t *testing.T) {
	city := &scenario.City{APs: []scenario.AP{{Name: "Quay (2)", Lon: 10.02, Lat: 50}}}
	require.NoError(t, registryOf(t, "name Quay,10.01", ByName).Rename(city))
	require.Equal(t, `["Quay (2)"]`, namesIn(city))
}

func TestAListThatWeWroteCanBeReadAgain(t *testing.T) {
	city, err := edition(t, "name,storage_mb,backhaul_kbps a,476941,2048,10.01 b,200000,20000,10.02", Registry{})
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "aps.csv")
	require.NoError(t, scenario.WriteAPs(path, city))
	again, _, err := ReadAPs(path, scenario.Reference(), Registry{})
	require.NoError(t, err)
	require.Equal(t, []float64{476.941, 2.048}, []float64{again.APs[0].StorageGB, again.APs[0].BackhaulMbps})
}

func TestAnExportsCountOfItsRowsNamesNoNeighbour(t *testing.T) {
	registry := registryOf(t, "id 1,10.01 2,10.02", Refuse)
	registry.Column = "id"
	city, err := edition(t, "id,objectid 4,1,10.0104", registry)
	require.NoError(t, err)
	require.Equal(t, `["4"]`, namesIn(city))
}

func TestARowFarFromTheRestOfItsListIsJudgedByTheRegistered(t *testing.T) {
	list := "name,lon,lat\n"
	registry := Registry{APs: []Registered{{Name: "new0", Position: geo.Position{Lon: 100, Lat: 47}}}}
	for i := range 100 {
		ap := Registered{Name: fmt.Sprint("s", i), Position: geo.Position{Lon: 100 + float64(i)/1000, Lat: 50}}
		registry.APs = append(registry.APs, ap)
		list += fmt.Sprintf("%s,%v,%v\n", ap.Name, ap.Lon, ap.Lat)
	}
	for row, refusal := range map[string]string{
		"airport,100,50.4": "",
		"new0,100,47":      "",
		"new1,100.01,47":   "",
		"pier,50,100":      "are swapped",
		"pier,-100,50":     "far from every registered",
	} {
		path := filepath.Join(t.TempDir(), "sites.csv")
		require.NoError(t, os.WriteFile(path, []byte(list+row+"\nunplaced,0,0\nunknown,999,999\n"), 0o600))
		city, _, err := ReadAPs(path, scenario.Reference(), registry)
		if refusal != "" {
			require.ErrorContains(t, err, refusal, row)
			continue
		}
		require.NoError(t, err, row)
		require.Equal(t, 101, len(city.APs), row)
	}
}

func readList(t *testing.T, list string, registry Registry) (*scenario.City, []Note) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "sites.csv")
	require.NoError(t, os.WriteFile(path, []byte(list), 0o600))
	city, notes, err := ReadAPs(path, scenario.Reference(), registry)
	require.NoError(t, err)
	return city, notes
}

func TestOneRowRespellsNoOthersDistrict(t *testing.T) {
	const list = "name,lon,lat,district\nannex,10,50,north\nquay,10.01,50,North\nmill,10.02,50,North\n"
	registry := Registry{APs: []Registered{
		{Name: "annex", Position: geo.Position{Lon: 10, Lat: 50}, District: "north"},
		{Name: "quay", Position: geo.Position{Lon: 10.01, Lat: 50}, District: "North"},
	}}
	city, _ := readList(t, list, registry)
	for i, want := range []string{"north", "North", "North"} {
		require.Equal(t, want, city.Districts[city.APs[i].District])
	}
	city, _ = readList(t, list, Registry{})
	require.Equal(t, []string{"North"}, city.Districts)
}

// listWithAFarRow gives a list, and the registry of all its other rows.
func listWithAFarRow() (list string, registry Registry) {
	list = "name,lon,lat\n"
	for i := range 100 {
		ap := Registered{Name: fmt.Sprint("s", i), Position: geo.Position{Lon: 10 + float64(i)/1000, Lat: 50}}
		registry.APs = append(registry.APs, ap)
		list += fmt.Sprintf("%s,%v,%v\n", ap.Name, ap.Lon, ap.Lat)
	}
	return list + "typo,10,51\n", registry
}

func TestAFarRowIsNamedUntilItIsRegistered(t *testing.T) {
	list, registry := listWithAFarRow()
	_, notes := readList(t, list, registry)
	require.Contains(t, fmt.Sprint(notes), "line 102 (typo)")
	registry.APs = append(registry.APs, Registered{Name: "typo", Position: geo.Position{Lon: 10, Lat: 51}})
	_, notes = readList(t, list, registry)
	require.NotContains(t, fmt.Sprint(notes), "typo")
}

func TestAFirstListWithAFarRowIsRefused(t *testing.T) {
	list, _ := listWithAFarRow()
	path := filepath.Join(t.TempDir(), "sites.csv")
	require.NoError(t, os.WriteFile(path, []byte(list), 0o600))
	_, _, err := ReadAPs(path, scenario.Reference(), Registry{})
	require.ErrorContains(t, err, "line 102 (typo) lies far from all the others")
	city, _ := readList(t, strings.Replace(list, "typo,10,51", "unplaced,0,0", 1), Registry{})
	require.Len(t, city.APs, 100)
}
