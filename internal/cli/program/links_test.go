package program_test

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const module = "velmora.example/roadside.git/"

// elsewhere is the code that has no place in the street or in a vehicle. Each name covers the packages under it.
var elsewhere = map[string][]string{
	"the origin": {
		"go.etcd.io/etcd", "go.etcd.io/raft", "google.golang.org/grpc", "github.com/minio/minio-go",
		"keep/origin", "rollout/fleet", "rollout", "keep/backup", "publish", "rollout/console", "base/web",
	},
	"the planner": {"plan", "base/ranking", "scenario/importer", "scenario/gtfs", "scenario/osm", "sim/report"},
	"the lab": {
		"testing", "github.com/stretchr/testify", "github.com/anishathalye/porcupine",
		"sim", "sim/faultsim", "sim/score", "sim/compare", "sim/check", "scenario/citygen", "scenario/audience", "scenario/traffic", "lab/trace",
		"lab/drill", "lab/cluster", "lab/shape", "lab/netns", "lab/fleetload", "lab/demo", "base/browsertest",
	},
}

// linked lists the packages in a program, with those in internal/ by their short names.
func linked(t *testing.T, program string) []string {
	out, err := exec.CommandContext(t.Context(), "go", "list", "-buildvcs=false", "-deps", module+"cmd/"+program).Output()
	require.NoError(t, err)
	return strings.Fields(strings.ReplaceAll(string(out), module+"internal/", ""))
}

// strays names the packages that belong elsewhere, each with its place.
func strays(packages []string) map[string]string {
	found := map[string]string{}
	for place, roots := range elsewhere {
		for _, root := range roots {
			for _, name := range packages {
				if strings.HasPrefix(name+"/", root+"/") {
					found[name] = place
				}
			}
		}
	}
	return found
}

func TestTheSmallProgramsLinkNoOriginPlannerOrLabCode(t *testing.T) {
	ap := linked(t, "roadside-ap")
	require.Empty(t, strays(ap))
	require.NotContains(t, ap, module+"tablet")

	tablet := linked(t, "roadside-tablet")
	require.Empty(t, strays(tablet))
	require.NotContains(t, tablet, "offer/ap")
	require.NotContains(t, tablet, "offer/store")
}

// This fails if packages move, and the list above no longer names them.
func TestTheWholeProgramLinksAllThree(t *testing.T) {
	found := strays(linked(t, "roadside"))
	require.Equal(t, "the origin", found["keep/origin"])
	require.Equal(t, "the planner", found["plan"])
	require.Equal(t, "the lab", found["sim"])
}
