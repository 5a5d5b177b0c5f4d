package cli

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/citygen"
	"velmora.example/roadside.git/internal/sim/score"
)

func TestTheOrderOfSitesChangesNoFigure(t *testing.T) {
	t.Parallel()
	city, live, err := citygen.Generate(citygen.Town())
	require.NoError(t, err)
	city.Districts = []string{"west", "east"}
	for i := range city.APs {
		city.APs[i].District = int32(2 * i / len(city.APs))
	}
	for i := 0; i < len(live.Vehicles); i += 5 {
		live.Vehicles[i].Contacts = nil
	}
	dir, scratch := t.TempDir(), t.TempDir()
	require.NoError(t, scenario.Write(dir, city, live))
	output := func(args ...string) []byte {
		var out bytes.Buffer
		root := Root()
		root.SetArgs(args)
		root.SetOut(&out)
		require.NoError(t, root.ExecuteContext(t.Context()))
		return out.Bytes()
	}
	log := filepath.Join(scratch, "log.csv")
	simulate := func(args ...string) (r score.Result) {
		require.NoError(t, json.Unmarshal(output(append(args, "sim", dir, "--json", "--log", log)...), &r))
		return r
	}
	before := simulate()
	require.Positive(t, before.Uncovered.ScoredChunks)
	require.Equal(t, before.ScoredChunks, before.Uncovered.ScoredChunks+before.ByDistrict[0].ScoredChunks+before.ByDistrict[1].ScoredChunks)

	text, err := os.ReadFile(filepath.Join(dir, "aps.csv"))
	require.NoError(t, err)
	rows := slices.Collect(strings.Lines(string(text)))
	slices.Reverse(rows[1:])
	require.NoError(t, os.WriteFile(filepath.Join(dir, "aps.csv"), []byte(strings.Join(rows, "")), 0o600))
	after := simulate()
	require.Equal(t, before.ByDistrict, after.ByDistrict)
	require.Equal(t, before.Uncovered, after.Uncovered)

	text, err = os.ReadFile(log)
	require.NoError(t, err)
	require.Regexp(t, `holds,[^,]*,[^,]*,`+city.APs[len(city.APs)-1].Name+",", string(text), "the log accounts for the first row's disk")

	byRow, err := scenario.LoadCity(dir)
	require.NoError(t, err)
	byName, err := scenario.LoadCity(dir, scenario.ByName)
	require.NoError(t, err)
	require.Equal(t, "east", byName.Districts[byName.FirstDistrict()], "cellular goes by the first row")
	p, err := plan.First(plan.FromCity(byRow, false))
	require.NoError(t, err)
	earlier := filepath.Join(scratch, "placement")
	require.NoError(t, writePlacement(earlier, byRow, p.Encode()))
	require.InDelta(t, before.PlacementMissShare, simulate("--from", earlier).PlacementMissShare, 0.02)
}
