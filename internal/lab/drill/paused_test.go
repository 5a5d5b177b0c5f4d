package drill_test

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/lab/cluster"
	"velmora.example/roadside.git/internal/lab/drill"
	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/internal/scenario/citygen"
	"velmora.example/roadside.git/internal/sim/check"
)

// pauseSites stops every access point's process for three seconds in each four.
func pauseSites(ctx context.Context, d *drill.Drill, until float64) (err error) {
	setPaused := func(at float64, paused bool) {
		d.SleepUntil(ctx, at)
		for _, site := range d.Cluster.APs {
			err = errors.Join(err, site.Pause(paused))
		}
	}
	for at := 2.0; at+3 < until; at += 4 {
		setPaused(at, true)
		setPaused(at+3, false)
	}
	return err
}

func TestTabletsGiveUpPausedSitesAndFallBack(t *testing.T) {
	t.Parallel()
	options := town(t, citygen.Rush)
	options.Settle = 0
	d, err := drill.Start(t.Context(), options)
	require.NoError(t, err)
	var group errgroup.Group
	group.Go(func() error { return pauseSites(t.Context(), d, options.City.ScoreToS) })
	group.Go(func() error { return d.Run(t.Context()) })
	require.NoError(t, errors.Join(group.Wait(), d.Close()))

	histories, err := filepath.Glob(filepath.Join(options.Dir, "records", "*"+cluster.HistoryExtension))
	require.NoError(t, err)
	waits := map[history.Kind][]float64{}
	see := func(e history.Event) {
		// The wait for a verdict has a timer of its own. Only the silence can end that for an admitted chunk so soon.
		isWaitForVerdict := e.Kind == history.GaveUp && e.Request.Admitted == 0
		isOverdue := e.Request.Ended > e.Request.Deadline
		if !isWaitForVerdict && !isOverdue {
			waits[e.Kind] = append(waits[e.Kind], e.Took)
		}
	}
	_, err = check.FilesSeenBy(check.Observer{Event: see}, check.DefaultSlack, histories...)
	require.NoError(t, err)
	for _, kind := range []history.Kind{history.GaveUp, history.FellBack} {
		sorted := slices.Sorted(slices.Values(waits[kind]))
		require.NotEmpty(t, sorted, kind)
		t.Logf("%d %s after %.3f to %.3f s", len(sorted), kind, sorted[0], slices.Max(sorted))
		// A busy machine only adds to a wait, so the quickest quarter counts.
		require.LessOrEqual(t, sorted[len(sorted)/4], float64(check.SilenceSeconds), kind)
	}
	result, err := drill.Judge(options.City, options.Live, options.Dir, "")
	require.NoError(t, err)
	requireKept(t, result)
}
