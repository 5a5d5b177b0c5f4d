package plan

import (
	"slices"
	"testing"

	"velmora.example/roadside.git/internal/known"
)

// journal/neighbours.md has what was tried.
func TestKnownIssueFirstRelayCopiesMissMostQuietSites(t *testing.T) {
	const sites = 32
	relays := newRelayPlan(nil, make([]float64, sites), slices.Repeat([]int64{200e9}, sites))
	hosts := map[int32]bool{}
	for number := range relays.quiet {
		hosts[relays.host(number, 0)] = true
	}
	known.Bug(t, len(hosts) == len(relays.quiet), "first relay copies lie on %d of %d quiet sites", len(hosts), len(relays.quiet))
}
