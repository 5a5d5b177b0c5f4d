package faultsim

import (
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/sim/faultsim/overlay"
)

// A planted bug is one edit to the product's source. It exists only in the build of its test.
type planted struct {
	// file is below internal/.
	name, file, from, to string
	// breaks is the promise that the checker must name.
	breaks string
}

var bugs = []planted{
	{
		"an access point offers its share whether or not it has it", "offer/holder/holder.go",
		"offer[i] &= have[i]", "offer[i] &= ^have[i] | have[i]", "honest offers",
	},
	{
		"an access point offers all that it has", "offer/holder/holder.go",
		"offer[i] &= have[i]", "offer[i] = have[i]", "one placement",
	},
	{
		"the leader takes nearly ready for ready", "model/duty/duty.go",
		"r.PendingMissing == 0", "r.PendingMissing <= 1000", "one placement",
	},
	{
		"the leader calls a shortfall repaired", "rollout/leader.go",
		"j.repairsAll() && j.short.Copies == 0", "j.entry.Reason.Repair()", "nothing lost",
	},
}

func TestPlantedBugsAreCaught(t *testing.T) {
	plant(t, bugs, "-run", "TestSchedules|TestRepairGoesInOrder", ".", "-schedules", "8")
}

func TestPlantedBugsOfActivationAreCaught(t *testing.T) {
	plant(t, []planted{
		{
			"the leader counts on a site that it knows to be down", "rollout/progress.go",
			"m.Health != Down && k.hasAnswered(ap)", "k.hasAnswered(ap)", "one placement",
		},
		{
			"the leader has nobody keep a last copy", "rollout/lastcopies.go",
			"return j.keepings[ap]", "return placement.Lacks", "one placement",
		},
	}, "-run", "TestSmallCities", ".", "-cities", "16")
}

// plant runs go test with the given arguments once for each bug.
func plant(t *testing.T, bugs []planted, args ...string) {
	for _, bug := range bugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			out := overlay.RequireFailure(t, filepath.Join("../..", bug.file), bug.from, bug.to, args...)
			caught := regexp.MustCompile(`broke "` + bug.breaks + `".*`).Find(out)
			require.NotEmpty(t, caught, "%s", out)
			t.Logf("%s", caught)
		})
	}
}
