package cli

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"os"

	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/scenario"
)

// A placement gives shares by index, so its file begins with a line that says whose indexes they are.
const sitesHeading = "roadside sites 1 "

const mostPlacementBytes = 256 << 20 // as much as a history's line, which holds one too

func sitesLine(city *scenario.City) []byte {
	sum := sha256.New()
	for _, ap := range city.APs {
		fmt.Fprintf(sum, "%q %.4f %.4f\n", ap.Name, ap.Lon, ap.Lat)
	}
	return fmt.Appendf(nil, "%s%x\n", sitesHeading, sum.Sum(nil))
}

func writePlacement(path string, city *scenario.City, encoded []byte) error {
	return os.WriteFile(path, append(sitesLine(city), encoded...), 0o644)
}

// loadFor loads a scenario for a run from the placement at path, if any. Earlier releases stored theirs by row, not by name.
func loadFor(dir, path string) (*scenario.City, *scenario.Live, error) {
	city, live, err := scenario.Load(dir, scenario.ByName)
	if err != nil || path == "" {
		return city, live, err
	}
	content, err := durable.ReadFile(path, mostPlacementBytes)
	if err != nil || bytes.HasPrefix(content, sitesLine(city)) {
		return city, live, err
	}
	return scenario.Load(dir)
}

func readPlacement(path string, city *scenario.City) (*placement.Placement, error) {
	content, err := durable.ReadFile(path, mostPlacementBytes)
	if err != nil {
		return nil, err
	}
	encoded, sameSites := bytes.CutPrefix(content, sitesLine(city))
	if bytes.HasPrefix(encoded, []byte(sitesHeading)) {
		return nil, fmt.Errorf("%s was stored for other access points than the scenario's, or for another order of them", path)
	}
	p, err := placement.Decode(encoded)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if !sameSites {
		slog.Warn("this placement is an earlier release's, and doesn't say which city it is for", "file", path)
	}
	return p, nil
}
