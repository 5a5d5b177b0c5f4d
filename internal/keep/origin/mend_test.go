package origin_test

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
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
