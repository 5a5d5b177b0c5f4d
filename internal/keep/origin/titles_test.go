package origin_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/history"
)

func lookUp(ctx context.Context, bundle *trust.Bundle, client *originapi.Client, name string) (originapi.Lookup, error) {
	nonce := originapi.NewNonce()
	answer, err := client.Lookup(ctx, name, nonce)
	if err != nil {
		return originapi.Lookup{}, err
	}
	return originapi.OpenLookup(bundle, answer, name, nonce)
}

// requirePlays reads a title as a tablet would, from the given nodes or from any.
func requirePlays(t *testing.T, c *origintest.Cluster, name string, want []title.Object, only ...int) {
	t.Helper()
	tablet := c.Client(c.Authority.Bundle, only...)
	lookup, err := lookUp(t.Context(), c.Authority.Bundle, tablet, name)
	require.NoError(t, err)
	require.Equal(t, originapi.Live, lookup.State, name)
	manifest, err := tablet.Manifest(t.Context(), lookup.Manifest)
	require.NoError(t, err)
	track, err := tablet.Track(t.Context(), manifest.Tracks[0].ID)
	require.NoError(t, err)
	require.Len(t, track.Chunks, len(want))
	for i, chunk := range track.Chunks {
		data, err := tablet.Chunk(t.Context(), chunk)
		require.NoError(t, err)
		require.Equal(t, want[i].Data, data)
	}
}

func publish(c *origintest.Cluster, name string, seed uint64) []title.Object {
	draft, objects := origintest.Draft(name, seed, 8, 5000)
	c.Publish(draft, objects)
	return objects
}

func chunkOf(object title.Object) title.Chunk {
	return title.Chunk{Hash: object.Hash, Size: int32(len(object.Data))}
}

// isWithheld reports the refusal of a chunk that may still be stored. The operator gets it too while sweeps fail.
func isWithheld(err error) bool {
	return wire.Status(err) == http.StatusNotFound && strings.Contains(err.Error(), "that may be watched")
}

// awaitGone waits until no node has the object.
func awaitGone(ctx context.Context, c *origintest.Cluster, object title.Object) {
	c.Await(func() error {
		_, err := c.Operator.Chunk(ctx, chunkOf(object))
		if wire.Status(err) != http.StatusNotFound || isWithheld(err) {
			return errors.Join(errors.New("the chunk is not gone"), err)
		}
		return nil
	})
}

func TestATitlesLife(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, ctx := origintest.New(t, 1), t.Context()
		var mu sync.Mutex
		var events []string
		c.Configs[0].History = func(e history.Event) {
			mu.Lock()
			defer mu.Unlock()
			events = append(events, fmt.Sprint(e.Kind, " ", e.Version))
		}
		c.StartAll()
		const name = "<b>a/b?c=d & é</b>"
		draft, first := origintest.Draft(name, 1, 5, 300_000)
		entry := c.Publish(draft, first)
		require.EqualValues(t, 1, entry.Version)
		requirePlays(t, c, name, first)
		listed, err := c.Operator.Titles(ctx)
		require.NoError(t, err)
		require.Equal(t, []originapi.Title{entry}, listed)

		rest, err := c.Operator.OpenChunk(ctx, chunkOf(first[1]), 140_000, originapi.Grounds{})
		require.NoError(t, err)
		tail, err := io.ReadAll(rest)
		require.NoError(t, errors.Join(err, rest.Close()))
		require.Equal(t, first[1].Data[140_000:], tail)

		again, err := c.Operator.Commit(ctx, draft, 7)
		require.NoError(t, err)
		require.Equal(t, entry.Manifest, again.Manifest, "the same content keeps its version")
		require.EqualValues(t, 7, again.Forecast)

		_, second := origintest.Draft(name, 2, 2, 1000)
		second = append(second, first[0])
		require.EqualValues(t, 2, c.Publish(origintest.DraftOf(name, second), second).Version)
		requirePlays(t, c, name, second)
		old, err := c.Operator.Manifest(ctx, entry.Manifest)
		require.NoError(t, err)
		_, err = c.Operator.Track(ctx, old.Tracks[0].ID)
		require.NoError(t, err, "a playback may still be on the replaced version")
		one := chunk.ID{Track: old.Tracks[0].ID, Index: 1}
		described, err := c.Operator.Describe(ctx, one)
		require.NoError(t, err)
		require.Equal(t, old.Tracks[0].Chunks[1], described)
		for _, one.Index = range []int32{-1, int32(len(first))} {
			_, err = c.Operator.Describe(ctx, one)
			require.Equal(t, http.StatusNotFound, wire.Status(err))
		}

		_, err = c.Operator.Purge(ctx, name)
		require.NoError(t, err)
		awaitGone(ctx, c, first[1])
		_, err = c.Operator.Track(ctx, old.Tracks[0].ID)
		require.Equal(t, http.StatusNotFound, wire.Status(err))
		requirePlays(t, c, name, second)

		_, err = c.Operator.Withdraw(ctx, name)
		require.NoError(t, err)
		c.Stop(0)
		c.StartAll()
		lookup, err := lookUp(ctx, c.Authority.Bundle, c.Operator, name)
		require.NoError(t, err)
		require.Equal(t, originapi.Withdrawn, lookup.State)
		_, err = c.Operator.Chunk(ctx, chunkOf(second[0]))
		require.NoError(t, err, "withdrawing deletes nothing")

		_, err = c.Operator.Purge(ctx, name)
		require.NoError(t, err)
		awaitGone(ctx, c, second[0])
		titles, err := c.Operator.Titles(ctx)
		require.NoError(t, err)
		require.Empty(t, titles)
		mu.Lock()
		defer mu.Unlock()
		require.Subset(t, events, []string{"attempted 1", "published 1", "attempted 2", "published 2", "purged 1", "purged 2"})
	})
}

func TestBadPublishesLeaveNothing(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, ctx := origintest.Start(t, 1, nil), t.Context()
		draft, objects := origintest.Draft("film", 1, 4, 100)

		err := c.Operator.Upload(ctx, []title.Object{objects[0], {Hash: objects[1].Hash, Data: []byte("other")}})
		require.ErrorContains(t, err, "don't match their hash")
		require.NoError(t, c.Operator.Upload(ctx, objects[1:]))
		missing, err := c.Operator.Missing(ctx, title.Hashes(draft.Tracks[0].Chunks))
		require.NoError(t, err)
		require.Equal(t, []title.Hash{objects[0].Hash}, missing)
		_, err = c.Operator.Commit(ctx, draft, 1)
		require.True(t, originapi.IsMissing(err), err)

		require.NoError(t, c.Operator.Upload(ctx, objects))
		_, err = c.Operator.Commit(ctx, draft, -1)
		require.ErrorContains(t, err, "forecast")
		draft.Tracks[0].Chunks[2].Size++
		_, err = c.Operator.Commit(ctx, draft, 1)
		require.ErrorContains(t, err, "has 100 bytes, and the manifest says 101")
		err = c.Operator.Call(ctx, wire.JSON, http.MethodPost, originapi.PathCommit, originapi.Commit{Draft: []byte("junk")}, nil)
		require.ErrorContains(t, err, "not a manifest")
		_, err = c.Operator.Withdraw(ctx, "film")
		require.ErrorContains(t, err, `there is no title "film"`)
		err = c.Operator.Call(ctx, wire.JSON, http.MethodPost, originapi.PathWithdraw, originapi.Change{Name: strings.Repeat("x", 5000)}, nil)
		require.Equal(t, http.StatusRequestEntityTooLarge, wire.Status(err))

		titles, err := c.Operator.Titles(ctx)
		require.NoError(t, err)
		require.Empty(t, titles)
		require.NoError(t, c.Operator.Sweep(ctx))
		awaitGone(ctx, c, objects[3])
	})
}

// A node that was paused with a request in hand acts on it long after the client has moved on.
func TestADelayedCommitCannotUndoALaterOne(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.Start(t, 1, nil)
		draft, objects := origintest.Draft("film", 1, 4, 100)
		c.Publish(draft, objects)
		second := publish(c, "film", 2)

		encoded, err := draft.Encode()
		require.NoError(t, err)
		delayed := originapi.Commit{Change: originapi.Change{Name: "film"}, Draft: encoded}
		err = c.Operator.Call(t.Context(), wire.JSON, http.MethodPost, originapi.PathCommit, delayed, nil)
		require.Equal(t, http.StatusPreconditionFailed, wire.Status(err))
		requirePlays(t, c, "film", second)
	})
}

// Each publisher withdraws and purges its title, and at once publishes the same chunks under
// another name, while the sweep for that purge is looking for them.
func TestPurgesRaceWithPublishesThatShareChunks(t *testing.T) {
	t.Parallel()
	c := origintest.Start(t, 3, nil)
	group, ctx := errgroup.WithContext(t.Context())
	var enough atomic.Bool
	var reuploads atomic.Int32
	for p := range 8 {
		group.Go(func() error {
			_, objects := origintest.Draft("", uint64(p), 6, 200)
			for round := 0; !enough.Load(); round++ {
				name := fmt.Sprint(p, "-", round)
				_, err := c.Operator.Commit(ctx, origintest.DraftOf(name, objects), 1)
				for ; originapi.IsMissing(err); _, err = c.Operator.Commit(ctx, origintest.DraftOf(name, objects), 1) {
					if round > 0 && reuploads.Add(1) >= 25 {
						enough.Store(true)
					}
					if err := c.Operator.Upload(ctx, objects); err != nil {
						return err
					}
				}
				if err := errors.Join(err, holdsAfterSweeps(ctx, c, objects)); err != nil {
					return fmt.Errorf("%s: %w", name, err)
				}
				_, withdrawErr := c.Operator.Withdraw(ctx, name)
				if _, err := c.Operator.Purge(ctx, name); err != nil || withdrawErr != nil {
					return errors.Join(withdrawErr, err)
				}
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
}

// holdsAfterSweeps reads an acknowledged title's chunks, a few times over.
func holdsAfterSweeps(ctx context.Context, c *origintest.Cluster, objects []title.Object) error {
	for range 3 {
		for _, object := range objects {
			if _, err := c.Operator.Chunk(ctx, chunkOf(object)); err != nil {
				return err
			}
		}
	}
	return nil
}
