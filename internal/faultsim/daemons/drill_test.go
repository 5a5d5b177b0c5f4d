//go:build drill

// Package daemons is the drill that the bugs planted in daemons are run in.
package daemons

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/citygen"
	"velmora.example/roadside.git/internal/cluster"
	"velmora.example/roadside.git/internal/drill"
	"velmora.example/roadside.git/internal/scenario"
)

func TestMain(m *testing.M) { os.Exit(cluster.Main(m)) }

// A release goes out while a third of the access points lose power, and return with damaged disks.
func TestADrillKeepsThePromises(t *testing.T) {
	config := citygen.Town()
	config.Kind, config.WarmupS, config.ScoredS = citygen.Release, 2, 40
	city, live, err := citygen.Generate(config)
	require.NoError(t, err)
	for i, kind := range []scenario.EventKind{scenario.APDown, scenario.Corrupt, scenario.APUp} {
		for ap := range len(city.APs) / 3 {
			live.Events = append(live.Events, scenario.Event{At: float64(6+i*8) + float64(ap)/2, Kind: kind, Target: int32(ap), Value: 100})
		}
	}
	options := drill.Options{Config: cluster.Config{Dir: t.TempDir(), City: city, Origins: 1}, Live: live, Settle: time.Minute}
	result, err := drill.Score(t.Context(), options, "")
	require.NoError(t, err)
	for _, v := range result.Promises {
		if v.Violations > 0 {
			t.Errorf("broke %q: %s", v.Promise, v.Examples[0])
		}
	}
}
