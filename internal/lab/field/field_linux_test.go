package field_test

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/lab/cluster"
	"velmora.example/roadside.git/internal/lab/drill"
	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/citygen"
)

// town has two vehicles. One passes two access points and comes back to the first, and one has only
// cellular. Its links are slow enough for a small machine to fill them.
func town(t *testing.T) (*scenario.City, *scenario.Live) {
	config := citygen.Town()
	config.APs, config.Vehicles, config.Titles = 2, 2, 2
	config.ChunkBytes, config.WarmupS, config.ScoredS = 200_000, 0, 18
	city, live, err := citygen.Generate(config)
	require.NoError(t, err)
	city.RadioProfile = []float64{0.25, 0.5}
	for i := range city.APs {
		city.APs[i].BackhaulMbps *= 30
	}
	live.Vehicles = []scenario.Vehicle{
		{Name: "bus", RouteKnown: true, Contacts: []scenario.Contact{
			{AP: 0, Enter: 0, Leave: 6, Fade: 0.5}, {AP: 1, Enter: 6, Leave: 12}, {AP: 0, Enter: 12, Leave: 18},
		}},
		{Name: "car", Contacts: []scenario.Contact{{AP: 1, Enter: 0, Leave: 0.5, CellularFade: 0.25}}},
	}
	live.Views = []scenario.View{
		{Name: "on-bus", Vehicle: 0, Start: 0.5, Title: 0, Chunks: 10},
		{Name: "in-car", Vehicle: 1, Start: 1, Title: 1, First: 2, Chunks: 10},
	}
	return city, live
}

// A row is what the test needs of a line in the transfer log.
type row struct {
	kind, ap, view    string
	start, end, bytes float64
}

func readLog(t *testing.T, path string) (rows []row) {
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	lines, err := csv.NewReader(file).ReadAll()
	require.NoError(t, err)
	number := func(text string) float64 {
		value, err := strconv.ParseFloat(text, 64)
		require.NoError(t, err)
		return value
	}
	for _, l := range lines[1:] {
		rows = append(rows, row{kind: l[0], start: number(l[1]), end: number(l[2]), ap: l[3], view: l[4], bytes: number(l[7])})
	}
	return rows
}

func TestShippedProgramsPlayATown(t *testing.T) {
	programs := t.TempDir()
	out, err := exec.CommandContext(t.Context(), "go", "build", "-buildvcs=false", "-o", programs, "../../../cmd/...").CombinedOutput()
	require.NoError(t, err, "%s", out)
	unscaled := func(t *testing.T, city *scenario.City, live *scenario.Live, flags ...string) *exec.Cmd {
		t.Parallel()
		dir := filepath.Join(t.TempDir(), "town")
		require.NoError(t, scenario.Write(dir, city, live))
		return exec.CommandContext(t.Context(), filepath.Join(programs, "roadside"),
			append([]string{"drill", dir, "--unscaled", "--origins", "1", "--json", "--work", t.TempDir()}, flags...)...)
	}

	t.Run("a tablet on weak cellular plays smaller rungs", func(t *testing.T) {
		city, live := town(t)
		city.Ladder, city.ScoreToS = []float64{1, 0.25}, 6
		live.Vehicles[1].Contacts[0].CellularFade = 0.85
		out, err := unscaled(t, city, live).Output()
		require.NoError(t, err)
		var result drill.Result
		require.NoError(t, json.Unmarshal(out, &result))
		require.Positive(t, result.ReducedShare)
		require.Zero(t, result.WrongChunks)
	})

	t.Run("tablets roam, and no link carries more than its share", func(t *testing.T) {
		city, live := town(t)
		log := filepath.Join(t.TempDir(), "log.csv")
		cmd := unscaled(t, city, live, "--log", log)
		cmd.Stderr = t.Output()
		out, err := cmd.Output()
		require.NoError(t, err)
		var result drill.Result
		require.NoError(t, json.Unmarshal(out, &result))
		require.Positive(t, result.PlayedChunks)
		require.Zero(t, result.WrongChunks)
		require.Equal(t, 3, result.Finds)
		require.Positive(t, result.Roamed)
		require.Zero(t, result.Requests.GivenUp, "no access point was silent in range")

		var byContact [3]float64
		var cellular float64
		for _, r := range readLog(t, log) {
			switch {
			case r.view == "in-car":
				require.Equal(t, "cellular", r.kind)
				require.Less(t, r.bytes, 0.75*scenario.BytesPerSecond(city.CellularLinkMbps)*(r.end-r.start)+float64(city.ChunkBytes)/4)
				cellular += r.bytes
			case r.kind == "placed" || r.kind == "passed":
				contact := min(int(r.start/6), 2)
				require.Equal(t, city.APs[live.Vehicles[0].Contacts[contact].AP].Name, r.ap)
				byContact[contact] += r.bytes
			}
		}
		require.Positive(t, cellular)
		for i, c := range live.Vehicles[0].Contacts {
			require.Positive(t, byContact[i])
			require.Less(t, byContact[i], 6*c.Signal()*city.MeanProfile()*scenario.BytesPerSecond(city.RadioLinkMbps))
		}
	})

	t.Run("sites and the leader lose power, on rough links", func(t *testing.T) {
		city, live := town(t)
		city.ScoreToS, city.APs[1].Unreachable = 12, true
		live.Vehicles[0].Contacts = []scenario.Contact{{AP: 0, Enter: 0, Leave: 12}}
		live.Events = []scenario.Event{
			{At: 1, Kind: scenario.Backhaul, Target: 1},
			{At: 2, Kind: scenario.APDown, Target: 1},
			{At: 3, Kind: scenario.APDown},
			{At: 3, Kind: scenario.OriginDown},
			{At: 4, Kind: scenario.APWiped, Target: 1},
			{At: 5, Kind: scenario.APUp},
			{At: 6, Kind: scenario.OriginUp},
			{At: 6, Kind: scenario.Backhaul, Target: 1, Value: city.BackhaulMbps},
		}
		log, work := filepath.Join(t.TempDir(), "log.csv"), t.TempDir()
		cmd := unscaled(t, city, live, "--origins", "3", "--links", "rough", "--settle", "0s", "--log", log, "--work", work)
		cmd.Stderr = t.Output()
		out, err := cmd.Output()
		require.NoError(t, err)
		var result drill.Result
		require.NoError(t, json.Unmarshal(out, &result))
		require.Positive(t, result.PlayedChunks)
		require.Positive(t, result.Packets)
		for _, r := range readLog(t, log) {
			if r.ap == city.APs[0].Name {
				require.False(t, r.start < 5 && r.end > 3.5, "a dark site moved or offered bytes: %+v", r)
			}
		}
		for _, site := range []string{"ap0", "ap1"} {
			text, err := os.ReadFile(filepath.Join(work, "records", site+cluster.HistoryExtension))
			require.NoError(t, err)
			require.Equal(t, 2, bytes.Count(text, []byte(`"`+history.Booted+`"`)), site)
		}
	})

	t.Run("its packets cross between machines", func(t *testing.T) {
		city, live := town(t)
		city.APs[1].Unreachable, city.ScoreToS = true, 12
		live.Events = []scenario.Event{{At: 1, Kind: scenario.APDown, Target: 1}, {At: 2, Kind: scenario.APUp, Target: 1}}
		t.Parallel()
		dir, work := filepath.Join(t.TempDir(), "town"), t.TempDir()
		require.NoError(t, scenario.Write(dir, city, live))
		keys := filepath.Join(t.TempDir(), "keys")
		_, err := trust.Init(keys)
		require.NoError(t, err)

		// The parts have a network to themselves, so that their ports are free.
		const script = `ip link set lo up
			for part in 0 1 2 3 4; do
				{ until [ -s zero ]; do sleep 0.1; done; cat zero; } | "$@" --machine $part --work $part 2>>log &
				parts="$parts $!"
			done
			until [ "$(grep -c 'is set up' log)" = 5 ] || grep -q ^roadside: log; do sleep 0.1; done
			date -u -d '10 seconds' +%FT%TZ >zero
			trap 'cat log >&2' EXIT
			for part in $parts; do wait $part || exit; done`
		roadside := filepath.Join(programs, "roadside")
		parts := exec.CommandContext(t.Context(), "unshare", "--map-root-user", "--net", "sh", "-c", script, "sh",
			roadside, "drill", dir, "--unscaled", "--origins", "1", "--servers", "1", "--settle", "0s", "--keys", keys, "--drivers", "2",
			"--machines", strings.Repeat("127.0.0.1,", 4)+"127.0.0.1")
		parts.Dir, parts.Stderr = work, t.Output()
		require.NoError(t, parts.Run())

		log := filepath.Join(t.TempDir(), "log.csv")
		result, err := drill.Judge(city, live, work, log)
		require.NoError(t, err)
		require.Zero(t, result.WrongChunks)
		require.Len(t, result.Machines, 5)
		brought := map[string]float64{}
		for _, r := range readLog(t, log) {
			if r.kind == "placed" || r.kind == "passed" || r.kind == "cellular" && r.view == "in-car" {
				brought[r.view+" "+r.ap] += r.bytes
			}
		}
		require.Len(t, brought, 3, "both sites' radios, and the car's cellular")
		for i, c := range live.Vehicles[0].Contacts[:2] {
			require.Less(t, brought["on-bus "+city.APs[i].Name], 6*c.Signal()*city.MeanProfile()*scenario.BytesPerSecond(city.RadioLinkMbps))
		}
	})

	t.Run("a missing program is named", func(t *testing.T) {
		alone := filepath.Join(t.TempDir(), "roadside")
		for _, name := range []string{"roadside", "roadside-ap"} {
			require.NoError(t, os.Link(filepath.Join(programs, name), filepath.Join(filepath.Dir(alone), name)))
		}
		city, live := town(t)
		cmd := unscaled(t, city, live)
		cmd.Path = alone
		out, err := cmd.CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(out), alone+"-tablet")
	})
}
