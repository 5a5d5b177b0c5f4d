package origin_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/title"
)

func TestAnUnreadablePackHidesNoOtherCopy(t *testing.T) {
	t.Parallel()
	c, bucket, doors := packing(t, 1)
	c.StartAll()
	old, live := publishCuts(c, bucket)
	for _, unreadable := range [][]title.Object{old, live} {
		refuseReadsOf(doors[0], packKey(unreadable))
		data, err := c.Operator.Chunk(t.Context(), chunkOf(live[0]))
		require.NoError(t, err)
		require.Equal(t, live[0].Data, data)
	}
}

func TestAnUnreadablePackIsMissingUntilItIsMended(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"mend", "publish", "recovery"} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			c, bucket, doors := packing(t, 1)
			c.StartAll()
			film, saved := publishLong(c, "film", 1), t.TempDir()
			awaitKeys(c, bucket, 1, 1)
			save(t, c, saved)
			refuseReadsOf(doors[0], packKey(film))
			awaitMissing(t, c, film)

			switch way {
			case "mend":
				_, err := backup.Mend(t.Context(), c.Operator, saved)
				require.NoError(t, err)
			case "publish":
				publishLong(c, "film", 1)
			default:
				refuseReadsOf(doors[0])
			}
			c.AwaitHealed()
			later := publishLong(c, "later", 2)
			awaitKey(c, bucket, packKey(later), true)
			awaitKey(c, bucket, looseKeys+later[0].Hash.String(), false)
			requirePlays(t, c, "film", film)
		})
	}
}

func TestAPackThatIsRefusedForAWhileSpoilsNoBackup(t *testing.T) {
	t.Parallel()
	c, bucket, doors := packing(t, 1)
	c.StartAll()
	saved := t.TempDir()
	save(t, c, saved)
	film := publishLong(c, "film", 1)
	awaitKeys(c, bucket, 1, 1)
	refuseReadsOf(doors[0], packKey(film))
	defer time.AfterFunc(3*time.Second, func() { refuseReadsOf(doors[0]) }).Stop()
	snapshot, err := backup.Save(t.Context(), c.Operator, c.Authority.Bundle, saved)
	require.NoError(t, err)
	require.Len(t, snapshot.Manifests, 1)
	_, err = origin.Restore(t.Context(), saved, origin.Storage{Dir: t.TempDir()}, c.Authority.Bundle)
	require.NoError(t, err)
}

func TestABackupSavesAllButAPackThatStaysUnreadable(t *testing.T) {
	t.Parallel()
	c, bucket, doors := packing(t, 1)
	c.StartAll()
	film, saved := publishLong(c, "film", 1), t.TempDir()
	awaitKeys(c, bucket, 1, 1)
	refuseReadsOf(doors[0], packKey(film))
	awaitMissing(t, c, film)
	publishLong(c, "later", 2)
	snapshot, err := backup.Options{Patience: time.Millisecond}.Save(t.Context(), c.Operator, c.Authority.Bundle, saved)
	require.ErrorIs(t, err, backup.ErrIncomplete)
	require.Len(t, snapshot.Manifests, 2)
	_, err = origin.Restore(t.Context(), saved, origin.Storage{Dir: t.TempDir()}, c.Authority.Bundle)
	require.ErrorContains(t, err, `20 chunks of "film"`)
	require.NotContains(t, err.Error(), "later")

	refuseReadsOf(doors[0])
	save(t, c, saved)
	_, err = origin.Restore(t.Context(), saved, origin.Storage{Dir: t.TempDir()}, c.Authority.Bundle)
	require.NoError(t, err)
}

// awaitMissing has a lone node look for a film, and waits until it counts all of it as lost.
func awaitMissing(t *testing.T, c *origintest.Cluster, film []title.Object) {
	missing, err := c.Operator.Missing(t.Context(), []title.Hash{film[0].Hash})
	require.NoError(t, err)
	require.Len(t, missing, 1)
	require.Eventually(t, func() bool {
		nodes, err := c.Operator.Nodes(t.Context())
		return err == nil && nodes[0].Missing == len(film) && !nodes[0].Healed
	}, origintest.Patience, packPause)
}
