//go:build linux

package outside

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/lab/netns"
)

var (
	given plan
	saved = flag.String("record", "", "judge this saved record, and start nothing")
)

func TestMain(m *testing.M) {
	flag.IntVar(&given.aps, "aps", 8, "access points")
	flag.IntVar(&given.tablets, "tablets", 3, "tablets, and as many direct callers on access points")
	flag.IntVar(&given.titles, "titles", 8, "titles")
	flag.Float64Var(&given.reserve, "reserve", 0.3, "the origin's --reserve; with less, most changes go out as chains")
	flag.Uint64Var(&given.seed, "seed", 1, "seed of the city, the load and the faults")
	flag.DurationVar(&given.length, "for", 12*time.Second, "how long faults are injected")
	flag.DurationVar(&given.longestFault, "longest-fault", 3*time.Second, "how long one fault may last")
	flag.StringVar(&given.binary, "binary", "", "the roadside to run (default: build this checkout)")
	flag.StringVar(&given.dir, "keep", "", "a new folder in which to keep the record and the logs")
	if err := netns.Enter(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	os.Exit(m.Run())
}

func TestPromisesFromOutside(t *testing.T) {
	path := *saved
	if path == "" {
		path = recordRun(t, built(t, given), (*town).run)
	}
	requireKept(t, path)
	t.Run("a doctored record fails", func(t *testing.T) { testDoctored(t, path, doctors) })
}

func requireKept(t *testing.T, path string) {
	r, err := loadRecord(path)
	require.NoError(t, err)
	verdict := judgeRecord(&r)
	t.Log("\n", verdict)
	require.Empty(t, verdict.broken())
}

// built gives a plan this checkout's binary, unless it has one.
func built(t *testing.T, p plan) plan {
	if p.binary == "" {
		p.binary = filepath.Join(t.TempDir(), "roadside")
		out, err := exec.CommandContext(t.Context(), "go", "build", "-buildvcs=false", "-o", p.binary, "../../cmd/roadside").CombinedOutput()
		require.NoError(t, err, string(out))
	}
	return p
}

// A story is what happens to a town. It tells of its progress.
type story func(t *town, ctx context.Context, progress func(string)) error

func recordRun(t *testing.T, p plan, tell story) (path string) {
	if p.dir == "" {
		p.dir = t.TempDir()
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	town := &town{plan: p, recorder: &recorder{start: time.Now()}}
	go town.watchLag(ctx)
	err := tell(town, ctx, func(step string) { t.Logf("%.0f s: %s", town.now(), step) })
	path = town.path(recordFile)
	require.NoError(t, errors.Join(err, town.close(), town.save(path)))
	return path
}
