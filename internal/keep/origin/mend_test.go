package origin_test

import (
	"context"
	"errors"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
)

// The lost manifest hides the loss of its chunk until it is back.
func TestABackupMendsWhatNoNodeHas(t *testing.T) {
	t.Parallel()
	c, ctx, older, newer := origintest.Start(t, 3, nil), t.Context(), t.TempDir(), t.TempDir()
	film := publish(c, "film", 1)
	save(t, c, older)
	later := publish(c, "later", 2)
	save(t, c, newer)
	entry, err := c.Operator.Title(ctx, "film")
	require.NoError(t, err)
	c.AwaitHealed()
	c.Stop(0, 1, 2)
	for _, config := range c.Configs {
		disk, err := blob.OpenDisk(filepath.Join(config.Dir, "titles"), 0)
		require.NoError(t, err)
		require.NoError(t, disk.Delete(ctx, []title.Hash{entry.Manifest, film[1].Hash, later[0].Hash}))
	}
	c.StartAll()
	c.Await(func() error {
		nodes, err := c.Operator.Nodes(ctx)
		if err == nil && min(nodes[0].Missing, nodes[1].Missing, nodes[2].Missing) != 2 {
			return errors.New("the losses are not known yet")
		}
		return err
	})

	mended, err := backup.Mend(ctx, c.Operator, older)
	require.ErrorContains(t, err, "no good copy of 1 lost object")
	require.Equal(t, 2, mended)
	requirePlays(t, c, "film", film)
	mended, err = backup.Mend(ctx, c.Operator, newer)
	require.NoError(t, err)
	require.Equal(t, 1, mended)
	c.AwaitHealed()
	requirePlays(t, c, "later", later)
}

func TestALossIsToldWhileAnotherChunkIsSlowlyFetched(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		var host atomic.Pointer[origin.Host]
		var fetching atomic.Bool
		var slow, other []title.Object
		c := origintest.Start(t, 1, func(_ context.Context, h *origin.Host) (func(context.Context) error, error) {
			host.Store(h)
			h.FromCity = func(ctx context.Context, _ chunk.ID, want title.Chunk) ([]byte, error) {
				fetching.Store(true)
				if want.Hash != slow[0].Hash || !pause.For(ctx, 3*time.Minute) {
					return nil, errors.New("no copy")
				}
				return slow[0].Data, nil
			}
			return func(ctx context.Context) error { <-ctx.Done(); return nil }, nil
		})
		slow, other = publish(c, "slow", 1), publish(c, "other", 2)
		c.AwaitHealed()
		damage := func(o title.Object) title.Chunk {
			flip(t, filepath.Join(c.Configs[0].Dir, "titles", "*"), o.Data[:32])
			want := title.Chunk{Hash: o.Hash, Size: int32(len(o.Data))}
			_, err := c.Operator.Chunk(t.Context(), want)
			require.Error(t, err)
			return want
		}
		first := damage(slow[0])
		require.Eventually(t, fetching.Load, time.Minute, 100*time.Millisecond)
		told := host.Load().Losses()
		damage(other[0])
		time.Sleep(5 * time.Second)
		assert.NotEqual(t, told, host.Load().Losses(), "sites must be told to keep it")

		time.Sleep(4 * time.Minute)
		_, err := c.Operator.Chunk(t.Context(), first)
		require.NoError(t, err)
	})
}
