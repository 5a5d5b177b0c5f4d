package cli_test

import (
	"bytes"
	"encoding/json"
	"encoding/xml"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/cli"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/citygen"
)

func TestPlanWritesItsPlacementAndPicture(t *testing.T) {
	city, live, err := citygen.Generate(citygen.Town())
	require.NoError(t, err)
	dir := t.TempDir()
	town, file, picture := filepath.Join(dir, "town"), filepath.Join(dir, "placement"), filepath.Join(dir, "copies.svg")
	require.NoError(t, scenario.Write(town, city, live))

	var out bytes.Buffer
	root := cli.Root()
	root.SetOut(&out)
	root.SetArgs([]string{"plan", town, "--json", "--bound", "--out", file, "--picture", picture})
	require.NoError(t, root.Execute())
	var summary struct {
		Bytes int     `json:"placement_bytes"`
		Miss  float64 `json:"expected_miss_share"`
		Bound float64 `json:"miss_share_bound"`
	}
	require.NoError(t, json.Unmarshal(out.Bytes(), &summary))
	require.Less(t, summary.Bound, summary.Miss)

	encoded, err := os.ReadFile(file)
	require.NoError(t, err)
	_, encoded, _ = bytes.Cut(encoded, []byte("\n")) // the line that names the sites
	require.Len(t, encoded, summary.Bytes)
	p, err := placement.Decode(encoded)
	require.NoError(t, err)
	require.Len(t, p.Shares, len(city.APs))

	drawn, err := os.ReadFile(picture)
	require.NoError(t, err)
	var svg struct {
		Dots []struct{} `xml:"circle"`
	}
	require.NoError(t, xml.Unmarshal(drawn, &svg))
	require.Len(t, svg.Dots, 4*len(city.APs))
}
