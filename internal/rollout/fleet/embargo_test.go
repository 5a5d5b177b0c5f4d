package fleet_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/rollout/fleet"
	"velmora.example/roadside.git/tablet"
)

func TestATabletsPassCarriesItsViewThroughAWithdrawal(t *testing.T) {
	t.Parallel()
	r, ctx := newOrigin(t, 1, fleet.Config{}), t.Context()
	r.publish("film", 1)
	physics := tablet.DefaultPhysics()
	physics.ChunkBytes = chunkBytes
	physics.TabletGB = 4 * chunkBytes / 1e9 // so that it has not read to the end
	device, err := tablet.New(tablet.Config{Bundle: r.Authority.Bundle, Origins: r.Addresses, Locator: make(ride), Physics: physics})
	require.NoError(t, err)
	stopped := make(chan error)
	go func() { stopped <- device.Run(ctx) }()
	t.Cleanup(func() { require.NoError(t, <-stopped) })

	view, err := device.Open(ctx, tablet.Start{Title: "film"})
	require.NoError(t, err)
	defer view.Close()
	entry, err := r.Operator.Withdraw(ctx, "film")
	require.NoError(t, err)
	_, err = view.Chunk(ctx, int32(entry.Chunks-1))
	require.NoError(t, err)
	_, err = device.Open(ctx, tablet.Start{Title: "film"})
	require.ErrorIs(t, err, tablet.ErrNoTitle)
}
