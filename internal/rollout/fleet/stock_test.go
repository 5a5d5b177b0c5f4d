package fleet_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/model/stock"
	"velmora.example/roadside.git/internal/rollout/fleet"
	"velmora.example/roadside.git/tablet"
)

func TestATabletStocksTheOpenTitlesAndDropsOneThatEnds(t *testing.T) {
	t.Parallel()
	r, folder := newTown(t, 3, fleet.Config{}), t.TempDir()
	r.settle()
	answer, err := r.Operator.Lookup(t.Context(), "film 0", "")
	require.NoError(t, err)
	film, err := originapi.VerifyLookup(r.Authority.Bundle, answer)
	require.NoError(t, err)

	// A tablet looks the list up at its start, and then only every ten minutes.
	start := func() (stop func()) {
		moves, physics := make(ride), tablet.DefaultPhysics()
		physics.ChunkBytes = chunkBytes
		device, err := tablet.New(tablet.Config{Bundle: r.Authority.Bundle, Locator: moves, Physics: physics, Stock: folder})
		require.NoError(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		stopped := make(chan error, 1)
		go func() { stopped <- device.Run(ctx) }()
		moves <- tablet.Contact{Address: r.sites[0].config.Address}
		return func() {
			cancel()
			require.NoError(t, <-stopped)
		}
	}
	awaitFiles := func(pattern string, want int) {
		r.Await(func() error {
			files, err := filepath.Glob(filepath.Join(folder, pattern+".stock"))
			if len(files) != want {
				return fmt.Errorf("%d files are %s, not %d: %w", len(files), pattern, want, err)
			}
			return nil
		})
	}
	stop := start()
	awaitFiles("*", titles*chunks)
	stop()

	_, err = r.Operator.Withdraw(t.Context(), "film 0")
	require.NoError(t, err)
	for node := range r.Addresses {
		r.Await(func() error { return r.checkUnlisted(node, film) })
	}
	defer start()()
	awaitFiles(fmt.Sprintf("%016x-*", film.Tracks[0]), 0)
	awaitFiles("*", (titles-1)*chunks)
}

// checkUnlisted returns nil once a node's list for stocks lacks a title.
func (r *rig) checkUnlisted(node int, film originapi.Lookup) error {
	client, ctx := originapi.New(r.Addresses[node:node+1], r.Authority.Bundle, originapi.Options{}), r.t.Context()
	defer client.Close()
	answer, err := client.Lookup(ctx, originapi.StockName, "")
	if err != nil {
		return err
	}
	current, err := originapi.VerifyLookup(r.Authority.Bundle, answer)
	require.NoError(r.t, err)
	blob, err := client.Do(ctx, originapi.Request{Method: http.MethodGet, Path: originapi.PathBlobs + current.Manifest.String()})
	if err != nil {
		return err
	}
	defer blob.Body.Close()
	encoded, err := io.ReadAll(blob.Body)
	require.NoError(r.t, err)
	list, err := stock.DecodeList(encoded)
	require.NoError(r.t, err)
	if list.Track(film.Tracks[0]).ID != 0 {
		return fmt.Errorf("node %d lists %s", node, film.Name)
	}
	return nil
}
