package cli

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"os"

	"velmora.example/roadside.git/internal/durable"
	"velmora.example/roadside.git/internal/placement"
	"velmora.example/roadside.git/internal/scenario"
)

// A placement gives shares by index, so its file begins with a line that says whose indexes they are.
const sitesHeading = "roadside sites 1 "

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

func readPlacement(path string, city *scenario.City) (*placement.Placement, error) {
	const mostBytes = 256 << 20 // as much as a history's line, which holds one too
	content, err := durable.ReadFile(path, mostBytes)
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
