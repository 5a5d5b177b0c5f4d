package origin_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

// The copies are as a write leaves them that ended after the node's sweep, and just before its stop.
func TestAStartDeletesAWriteThatAPurgeOvertook(t *testing.T) {
	t.Parallel()
	c := origintest.Start(t, 1, nil)
	kept, purged := publish(c, "kept", 1), publish(c, "purged", 2)
	purge(t, c, "purged")
	awaitGone(t.Context(), c, purged[0])
	later := publish(c, "later", 3) // That waits for the sweep's end.
	c.Stop(0)
	disk, err := blob.OpenDisk(filepath.Join(c.Configs[0].Dir, "titles"), 0)
	require.NoError(t, err)
	require.NoError(t, disk.Put(t.Context(), purged))

	c.StartAll()
	awaitGone(t.Context(), c, purged[0])
	requirePlays(t, c, "kept", kept)
	requirePlays(t, c, "later", later)
}

// A cluster that was founded on old packs by mistake must leave them for a restore of its metadata.
func TestAStartDeletesNothingBeforeTheFirstPurge(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.Start(t, 1, nil)
		draft, objects := origintest.Draft("film", 1, 4, 5000)
		require.NoError(t, c.Operator.Upload(t.Context(), objects))
		publish(c, "other", 2)
		c.Stop(0)
		c.StartAll()
		c.AwaitHealed()
		_, err := c.Operator.Commit(t.Context(), draft, 1)
		require.NoError(t, err)
	})
}
