package origin_test

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

func TestAPurgeSparesAPublishThatIsUnderWay(t *testing.T) {
	t.Parallel()
	c, ctx := origintest.Start(t, 3, nil), t.Context()
	purged := publish(c, "old", 1)
	c.AwaitHealed()
	_, objects := origintest.Draft("new", 2, 2000, 20)
	require.NoError(t, c.Operator.Upload(ctx, objects[:1]))
	sent := 1
	purging, gone := context.WithCancel(ctx)
	var publisher errgroup.Group
	publisher.Go(func() (err error) {
		for ; err == nil && pause.For(purging, 50*time.Millisecond); sent++ {
			err = c.Operator.Upload(ctx, objects[sent:sent+1])
		}
		return err
	})
	purge(t, c, "old")
	awaitGone(ctx, c, purged[0])
	gone()
	require.NoError(t, publisher.Wait())

	_, err := c.Operator.Commit(ctx, origintest.DraftOf("new", objects[:sent]), 1)
	require.NoError(t, err)
}

// That is a folder as release 04da27c left it.
func TestANodeNeedsOnlyItsPacks(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.Start(t, 1, nil)
		kept, purged := publish(c, "kept", 1), publish(c, "purged", 2)
		c.AwaitHealed()
		c.Stop(0)
		for _, name := range []string{origin.IndexName, origin.OutlinesName} {
			require.DirExists(t, filepath.Join(c.Configs[0].Dir, name))
			require.NoError(t, os.RemoveAll(filepath.Join(c.Configs[0].Dir, name)))
		}
		c.StartAll()
		purge(t, c, "purged")
		awaitGone(t.Context(), c, purged[0])
		c.AwaitHealed()
		requirePlays(t, c, "kept", kept)
	})
}

func TestAScrubGoesOnWhereItHadGotTo(t *testing.T) {
	t.Parallel()
	c := origintest.Start(t, 1, nil)
	publish(c, "first", 1)
	c.Publish(origintest.Draft("long", 2, 2000, 20))
	c.Stop(0)
	c.Configs[0].ScrubPause, c.Configs[0].ScrubBytesPerSecond = time.Nanosecond, 1e6
	c.StartAll()
	files, err := filepath.Glob(packs(c, 0))
	require.NoError(t, err)
	place := filepath.Join(c.Configs[0].Dir, "scrub.titles")
	require.Eventually(t, func() bool {
		noted, _ := os.ReadFile(place) // It may not be there yet.
		return string(noted) == filepath.Base(files[1])
	}, origintest.Patience, 10*time.Millisecond, "it is through the first title's chunks and manifest")
	c.Stop(0)

	// At this rate, it gets no further than its first few objects.
	_, long := origintest.Draft("long", 2, 1, 20)
	data, err := os.ReadFile(files[2])
	require.NoError(t, err)
	data[bytes.Index(data, long[0].Data)] ^= 1
	require.NoError(t, os.WriteFile(files[2], data, 0o600))
	c.Configs[0].ScrubBytesPerSecond = 1
	c.StartAll()
	require.Eventually(t, func() bool {
		states, err := c.Operator.Nodes(t.Context())
		return err == nil && states[0].Missing == 1
	}, origintest.Patience, 10*time.Millisecond)
}
