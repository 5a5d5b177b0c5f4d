package drill_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/cli"
	"velmora.example/roadside.git/internal/lab/cluster"
	"velmora.example/roadside.git/internal/lab/drill"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/citygen"
)

// TestMain lets the test binary be "roadside drill" too.
func TestMain(m *testing.M) {
	if len(os.Args) < 2 || os.Args[1] != "drill" {
		os.Exit(cluster.Main(m))
	}
	if err := cli.Root().Execute(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// town is a scenario of 20 seconds, with backhaul so fast that rollouts take little more.
func town(t *testing.T, kind citygen.Kind) drill.Options {
	t.Helper()
	config := citygen.Town()
	config.Kind, config.WarmupS, config.ScoredS = kind, 2, 18
	city, live, err := citygen.Generate(config)
	require.NoError(t, err)
	for i := range city.APs {
		city.APs[i].BackhaulMbps *= 30
	}
	return drill.Options{Config: cluster.Config{Dir: t.TempDir(), City: city, Origins: 1}, Live: live, Settle: 3 * time.Minute}
}

func play(t *testing.T, options drill.Options) *drill.Result {
	t.Helper()
	result, err := drill.Score(t.Context(), options, filepath.Join(t.TempDir(), "log.csv"))
	require.NoError(t, err)
	requireKept(t, result)
	return result
}

func requireKept(t *testing.T, result *drill.Result) {
	t.Helper()
	require.Positive(t, result.PlayedChunks)
	require.Zero(t, result.WrongChunks)
	for _, verdict := range result.Promises {
		// A machine that stands still for a second breaks this one, and tests don't time things.
		if verdict.Promise != "a prompt no" {
			require.Positive(t, verdict.Checks, verdict.Promise)
			require.Empty(t, verdict.Examples, verdict.Promise)
		}
	}
}

func TestARushKeepsThePromises(t *testing.T) {
	t.Parallel()
	options := town(t, citygen.Rush)
	tomorrow := scenario.Event{At: 24 * 3600, Kind: scenario.Republish} // which the drill must not wait for
	options.Live.Events = append(options.Live.Events, tomorrow)
	result := play(t, options)
	require.Less(t, result.PlacementMissShare, 1.0)
	for role, processes := range map[string]int{"origin": 1, "access_points": len(options.City.APs), "vehicles": 1} {
		require.Equal(t, processes, result.Roles[role].Processes, role)
		require.Positive(t, result.Roles[role].Cores, role)
		require.Positive(t, result.Roles[role].MostMB, role)
	}
	t.Run("only whole records of the same scenario are judged", func(t *testing.T) { judgeAgain(t, options, result) })
}

func judgeAgain(t *testing.T, options drill.Options, first *drill.Result) {
	gathered, records := t.TempDir(), filepath.Join(options.Dir, "records")
	require.NoError(t, os.Symlink(records, filepath.Join(gathered, "part")))
	again, err := drill.Judge(options.City, options.Live, gathered, "")
	require.NoError(t, err)
	require.Equal(t, first.PlayedChunks, again.PlayedChunks)

	other := *options.Live
	other.Views = other.Views[1:]
	_, err = drill.Judge(options.City, &other, gathered, "")
	require.ErrorContains(t, err, "another scenario")

	require.NoError(t, os.Remove(filepath.Join(records, "drill0.1.history")))
	_, err = drill.Judge(options.City, options.Live, gathered, "")
	require.ErrorContains(t, err, "missing, such as drill0.1.history")
}

func TestAReleaseIsRolledOut(t *testing.T) {
	t.Parallel()
	result := play(t, town(t, citygen.Release))
	require.NotNil(t, result.RolloutS)
	require.Positive(t, result.FillBytes)
}

func TestEveryOtherKindOfEventKeepsThePromises(t *testing.T) {
	t.Parallel()
	options := town(t, citygen.Evening)
	options.Origins, options.Grace = 3, time.Second
	options.Live.Events = []scenario.Event{
		{At: 1, Kind: scenario.APDown, Target: 0},
		{At: 1, Kind: scenario.Corrupt, Target: 1, Value: 3},
		{At: 2, Kind: scenario.OriginDown, Target: 0},
		{At: 2, Kind: scenario.APDown, Target: 2},
		{At: 3, Kind: scenario.Backhaul, Target: 3, Value: 0},
		{At: 4, Kind: scenario.Republish, Target: options.Live.Views[0].Title},
		{At: 5, Kind: scenario.APUp, Target: 2},
		{At: 6, Kind: scenario.APWiped, Target: 4},
		{At: 7, Kind: scenario.Backhaul, Target: 3, Value: options.City.APs[3].BackhaulMbps},
		{At: 12, Kind: scenario.OriginUp, Target: 0},
	}
	result := play(t, options)
	require.NotNil(t, result.RepairEarlyS, "one in twelve is more than the reserve can repair in full")
}

func TestADrillThatCannotRunIsRefusedBeforeItStarts(t *testing.T) {
	for cause, spoil := range map[string]func(*drill.Options){
		"1, 3 or 5":     func(o *drill.Options) { o.Origins = 2 },
		"origin node 1": func(o *drill.Options) { o.Live.Events = []scenario.Event{{Kind: scenario.OriginDown, Target: 1}} },
		"--chunk-bytes": func(o *drill.Options) { o.City.ChunkBytes = 1e13 },
		"no rendition":  func(o *drill.Options) { o.Rendition = new(1) },
		"no tablet":     func(o *drill.Options) { o.Policy = "psychic" },
		"one for nodes": func(o *drill.Options) { o.Machines = cluster.Machines{Hosts: []string{"a"}, Drivers: 1} },
		"the same keys": func(o *drill.Options) { o.Machines = cluster.Machines{Hosts: []string{"a", "b"}, Drivers: 1} },
	} {
		options := town(t, citygen.Evening)
		spoil(&options)
		require.ErrorContains(t, drill.Play(t.Context(), options), cause)
	}
}
