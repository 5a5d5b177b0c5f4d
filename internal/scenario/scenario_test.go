package scenario_test

import (
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/scenario"
)

var smallest = map[string]string{
	"city.json":            `{"chunk_bytes": 1.2e4, "storage_gb": 1, "score_to_s": 60, "comment": "ours"}`,
	"nodes.csv":            "node,lon,lat\na,-8.6,41.1\nb,-8.61,41.1\n",
	"roads.csv":            "from,to,length_m,speed_kmh\na,b,840,30\nb,a,840,30\n",
	"aps.csv":              "ap,lon,lat,district,backhaul_mbps\n\"x,1\",-8.6,41.1,east,\ny,-8.61,41.1,west,0\n",
	"titles.csv":           "title,chunks,forecast,status\n<script>,10,2.5,live\nfilm,5,0,NEW\n",
	"history/contacts.csv": "vehicle,ap,enter_s,leave_s\nbus,y,0,9.5\n",
	"history/views.csv":    "view,vehicle,start_s,title,first_chunk,chunks\n",
	"live/vehicles.csv":    "vehicle,route_known\nbus,1\nparked,0\n",
	"live/contacts.csv":    "vehicle,ap,enter_s,leave_s\nbus,y,20,30\ncar,y,1,2\nbus,\"x,1\",0.1,20\n",
	"live/views.csv":       "view,vehicle,start_s,title,first_chunk,chunks\nlater,bus,40,film,0,5\nfirst,parked,1,<script>,4,6\n",
	"live/events.csv":      "at_s,event,target,value\n9,backhaul,y,2.5\n5,release,,\n9,origin_down,2,\n11,republish,film,\n12,ap_down,y,\n",
}

// folder writes the smallest scenario with some files replaced, or left out where their text is empty.
func folder(t *testing.T, changes map[string]string) string {
	dir, files := t.TempDir(), maps.Clone(smallest)
	maps.Copy(files, changes)
	for name, text := range files {
		if path := filepath.Join(dir, name); text != "" {
			require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
			require.NoError(t, os.WriteFile(path, []byte(text), 0o644))
		}
	}
	return dir
}

func TestLoad(t *testing.T) {
	city, live, err := scenario.Load(folder(t, nil))
	require.NoError(t, err)
	physics := scenario.Reference()
	physics.ChunkBytes, physics.StorageGB, physics.ScoreToS = 12_000, 1, 60
	require.Equal(t, physics, city.Physics)
	require.Equal(t, []scenario.AP{
		{Name: "x,1", Lon: -8.6, Lat: 41.1, StorageGB: 1, BackhaulMbps: 20},
		{Name: "y", Lon: -8.61, Lat: 41.1, District: 1, StorageGB: 1, OwnBackhaul: true},
	}, city.APs)
	require.Equal(t, [][4]float32{{-8.6, 41.1, -8.61, 41.1}}, scenario.Segments(city.Nodes, city.Roads))
	require.Equal(t, scenario.StatusNew, city.Titles[1].Status)
	require.Equal(t, []scenario.Vehicle{
		{Name: "bus", RouteKnown: true, Contacts: []scenario.Contact{{AP: 0, Enter: 0.1, Leave: 20}, {AP: 1, Enter: 20, Leave: 30}}},
		{Name: "parked"},
		{Name: "car", Contacts: []scenario.Contact{{AP: 1, Enter: 1, Leave: 2}}},
	}, live.Vehicles)
	require.Equal(t, []scenario.View{
		{Name: "first", Vehicle: 1, First: 4, Chunks: 6, Start: 1}, {Name: "later", Title: 1, Chunks: 5, Start: 40},
	}, live.Views)
	require.Equal(t, []scenario.Event{
		{At: 5, Kind: scenario.Release}, {At: 9, Kind: scenario.Backhaul, Target: 1, Value: 2.5}, {At: 9, Kind: scenario.OriginDown, Target: 2},
		{At: 11, Kind: scenario.Republish, Target: 1}, {At: 12, Kind: scenario.APDown, Target: 1},
	}, live.Events)
}

func TestWriteGivesTheSameBackAndReplacesNothing(t *testing.T) {
	city, live, err := scenario.Load(folder(t, nil))
	require.NoError(t, err)
	dir := filepath.Join(t.TempDir(), "new")
	require.NoError(t, scenario.Write(dir, city, live))
	require.ErrorContains(t, scenario.Write(dir, city, nil), "is not empty")
	cityAgain, liveAgain, err := scenario.Load(dir)
	require.NoError(t, err)
	require.Equal(t, city, cityAgain)
	require.Equal(t, live, liveAgain)
}

func TestLoadCityNeverReadsLive(t *testing.T) {
	_, err := scenario.LoadCity(folder(t, map[string]string{"live/contacts.csv": "broken", "live/views.csv": "", "live/events.csv": "broken"}))
	require.NoError(t, err)
}

func TestHistoryMayBeLeftOutButNotHalfOfIt(t *testing.T) {
	city, err := scenario.LoadCity(folder(t, map[string]string{"history/contacts.csv": "", "history/views.csv": ""}))
	require.NoError(t, err)
	require.Zero(t, city.History)
	_, err = scenario.LoadCity(folder(t, map[string]string{"history/views.csv": ""}))
	require.ErrorContains(t, err, "views.csv is missing")
}

func TestMalformedScenarios(t *testing.T) {
	const contacts, views = "vehicle,ap,enter_s,leave_s\n", "view,vehicle,start_s,title,first_chunk,chunks\n"
	for _, c := range []struct{ file, text, want string }{
		{"city.json", `{"chunk_s": 0}`, "city.json: chunk_s is 0, and must be above 0"},
		{"city.json", `{"radio_profile": [1, null]}`, `"radio_profile": item 2: null is not a value`},
		{"city.json", `{"ladder": null}`, `"ladder": null is not a value`},
		{"city.json", `{"last_resort": 0.1}`, "last_resort needs a ladder"},
		{"city.json", `{"ladder": [1], "last_resort": 0.1}`, "last_resort needs a ladder"},
		{"city.json", `{"ladder": [1, 0.5], "last_resort": 0.5}`, "below the ladder's smallest share, 0.5"},
		{"city.json", `{"ladder": [1, 0.5], "last_resort": -1}`, "last_resort is -1, and must be above 0"},
		{"city.json", `{"ladder": [1, 0.9, 0.8, 0.7, 0.6, 0.5, 0.4, 0.3], "last_resort": 0.1}`, "may have 7 beside last_resort"},
		{"city.json", `{"storage_gb": null}`, `"storage_gb": null is not a value`},
		{"city.json", `{"join_s": 1, "join_s": 2}`, `"join_s" is given twice`},
		{"city.json", `null`, "not a JSON object"},
		{"city.json", `{"join_s": "1"}`, "join_s must be a number, not a string"},
		{"city.json", `{"chunk_bytes": 1.5}`, "chunk_bytes is 1.5, and must be a whole number"},
		{"city.json", `{}`, "a run needs a scored window"},
		{"nodes.csv", "", "nodes.csv is missing"},
		{"nodes.csv.gz", "x", "nodes.csv.gz exist: remove one"},
		{"nodes.csv", "node,lon,lat\na,37,-122\n", `lat "-122" is beyond the pole: are latitude and longitude swapped?`},
		{"roads.csv", "from,to,length_m,speed_kmh\na,c,1,1\n", `roads.csv line 2: to "c" is not in nodes.csv`},
		{"aps.csv", "ap,lon,lat,district\n", "lists no access point"},
		{"aps.csv", "ap,lon,lat,district\ny,41.1,-8.6,d\n", `access point "y": latitude and longitude are swapped`},
		{"aps.csv", "ap,lon,lat,district\ny,0,0,d\ny,0,0,d\n", `aps.csv line 3: ap "y" is listed twice`},
		{"titles.csv", "title,chunks,forecast,status\nfilm,5,1,old\n", `status "old" is not one of live, new, retiring`},
		{"history/contacts.csv", contacts + "bus,z,0,1\n", `history/contacts.csv line 2: ap "z" is not in aps.csv`},
		{"live/contacts.csv", contacts + "bus,y,5,4\n", `leave_s "4" is before enter_s`},
		{"live/contacts.csv", contacts + "bus,y,5,9\nbus,y,0,6\n", `vehicle "bus" enters "y" at 5 s, but is in range of "y" until 6 s`},
		{"live/contacts.csv", contacts + "bus,y,1800000000,1800000009\n", "is more than 10000000"},
		{"live/views.csv", views + "w,bus,0,film,3,3\n", `goes past the end of "film", which has 5 chunks`},
		{"live/events.csv", "at_s,event,target,value\n1,corrupt,y,\n", "events.csv line 2: value is empty"},
	} {
		_, _, err := scenario.Load(folder(t, map[string]string{c.file: c.text}))
		require.ErrorContains(t, err, c.want)
	}
}

func TestAScoredWindowInClockTimeIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "city.json")
	require.NoError(t, os.WriteFile(path, []byte(`{"score_from_s": 1.8e9, "score_to_s": 1.8000036e9}`), 0o600))
	_, err := scenario.LoadPhysics(path)
	require.ErrorContains(t, err, "from the start of the run")
}
