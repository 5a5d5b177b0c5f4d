//go:build drill

// Package daemons is the drill that the bugs planted in daemons are run in.
package daemons

import (
	"cmp"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/lab/cluster"
	"velmora.example/roadside.git/internal/lab/drill"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/citygen"
)

func TestMain(m *testing.M) { os.Exit(cluster.Main(m)) }

// Each access point loses power for a while. It returns with a damaged disk, and at first with no
// backhaul to mend it over. Then a release goes out. No site is confirmed for that, so the drill waits for the plan
// after it, which fills whole disks.
func TestADrillKeepsThePromises(t *testing.T) {
	config := citygen.Town()
	config.Kind, config.WarmupS, config.ScoredS, config.Vehicles = citygen.Release, 40, 20, 20*config.Vehicles
	city, live, err := citygen.Generate(config)
	require.NoError(t, err)
	for i := range city.APs {
		ap, at := int32(i), 4+float64(i)
		live.Events = append(live.Events,
			scenario.Event{At: at, Kind: scenario.APDown, Target: ap},
			scenario.Event{At: at + 1, Kind: scenario.Corrupt, Target: ap, Value: 100},
			scenario.Event{At: at + 2, Kind: scenario.Backhaul, Target: ap},
			scenario.Event{At: at + 6, Kind: scenario.APUp, Target: ap},
			scenario.Event{At: 38, Kind: scenario.Backhaul, Target: ap, Value: city.BackhaulMbps},
		)
	}
	slices.SortStableFunc(live.Events, func(a, b scenario.Event) int { return cmp.Compare(a.At, b.At) })
	options := drill.Options{Config: cluster.Config{Dir: t.TempDir(), City: city, Origins: 1}, Live: live, Settle: 5 * time.Minute}
	result, err := drill.Score(t.Context(), options, "")
	require.NoError(t, err)
	for _, v := range result.Promises {
		if v.Violations > 0 {
			t.Errorf("broke %q: %s", v.Promise, v.Examples[0])
		}
	}
}
