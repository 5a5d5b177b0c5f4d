package origin_test

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

func TestAFirstStartOnAnOutsideEtcdAdvisesNoSalvage(t *testing.T) {
	t.Parallel()
	c := origintest.Outside.New(t, 3)
	var logged advice
	var mounting atomic.Int32
	for node := range c.Configs {
		c.Configs[node].Log = slog.New(slog.NewTextHandler(&logged, &slog.HandlerOptions{Level: slog.LevelError}))
		// Each node stays in the moment between its record of the layout and its being ready.
		c.Configs[node].Mount = func(ctx context.Context, _ *origin.Host) (func(context.Context) error, error) {
			mounting.Add(1)
			<-ctx.Done()
			return nil, ctx.Err()
		}
	}
	c.Start(0)
	requireWaits(t, c, 0)
	c.Start(1, 2)
	require.Eventually(t, func() bool { return mounting.Load() == 3 || logged.lines.Load() > 0 }, origintest.Patience, origintest.Patience/1000)
	require.Zero(t, logged.lines.Load())
}
