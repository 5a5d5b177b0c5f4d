package drill_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/lab/drill"
	"velmora.example/roadside.git/internal/lab/netns"
	"velmora.example/roadside.git/internal/lab/netns/netnstest"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/citygen"
)

func saved(t *testing.T, options drill.Options) string {
	dir := filepath.Join(t.TempDir(), "town")
	require.NoError(t, scenario.Write(dir, options.City, options.Live))
	return dir
}

func command(t *testing.T, argv ...string) *exec.Cmd {
	cmd := exec.CommandContext(t.Context(), argv[0], argv[1:]...)
	cmd.Stderr = t.Output()
	return cmd
}

func judge(t *testing.T, options drill.Options) *drill.Result {
	result, err := drill.Judge(options.City, options.Live, options.Dir, "")
	require.NoError(t, err)
	requireKept(t, result)
	return result
}

func TestRandomFaultsKeepThePromises(t *testing.T) {
	t.Parallel()
	options := town(t, citygen.Evening)
	options.City.ScoreToS = 32 // by when each saboteur but the one of blackouts has struck
	// The command fails for any violation, also the one that requireKept leaves out. Records are
	// judged only if the drill ran to its end.
	t.Log(command(t, os.Args[0], "drill", saved(t, options), "--faults", "--work", options.Dir, "--grace", "1s", "--settle", "5s").Run())
	var aps, origins int
	for kind, count := range judge(t, options).Faults {
		require.NotContains(t, kind, "exited")
		if strings.HasPrefix(kind, "origin node") {
			origins += count
		} else {
			aps += count
		}
	}
	require.Positive(t, aps)
	require.Positive(t, origins)
}

func TestAMachineRejoinsADrill(t *testing.T) {
	netnstest.Run(t, func() {
		options, keys := town(t, citygen.Evening), t.TempDir()
		options.Live.Events = []scenario.Event{{At: 4, Kind: scenario.Republish}, {At: 6, Kind: scenario.Republish, Target: 1}}
		_, err := trust.Init(keys)
		require.NoError(t, err)
		network, err := netns.New(t.Context())
		require.NoError(t, err)
		hosts, addresses := make([]*netns.Host, 3), make([]string, 3)
		for i := range hosts {
			hosts[i], err = network.AddHost(t.Context())
			require.NoError(t, err)
			addresses[i] = hosts[i].IP.String()
		}
		hosts[2], addresses[2] = hosts[1], addresses[1] // A larger machine runs two parts.
		dir, zero := saved(t, options), time.Now().Add(30*time.Second).Truncate(time.Second)
		start := func(machine int, flags ...string) *exec.Cmd {
			part := command(t, hosts[machine].Command(append([]string{
				os.Args[0], "drill", dir, "--machines", strings.Join(addresses, ","), "--machine", strconv.Itoa(machine), "--keys", keys,
				"--start-at", zero.Format(time.RFC3339), "--work", filepath.Join(options.Dir, strconv.Itoa(machine)),
			}, flags...))...)
			require.NoError(t, part.Start())
			return part
		}
		parts := []*exec.Cmd{start(0), start(1), start(2)}

		// Part 1 has two of the three origin nodes, so nothing ends unless it comes back.
		time.Sleep(time.Until(zero.Add(5 * time.Second)))
		require.NoError(t, parts[1].Process.Kill())
		require.ErrorContains(t, parts[1].Wait(), "killed")
		// It is waited for first, since the others would long wait for one that has failed.
		for _, part := range []*exec.Cmd{start(1, "--rejoin"), parts[0], parts[2]} {
			require.NoError(t, part.Wait())
		}
		require.Positive(t, judge(t, options).Placements)
	})
}
