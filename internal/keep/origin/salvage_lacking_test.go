package origin_test

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/title"
)

func TestASalvageNamesTheFilmsThatOnlyAnotherFolderCanMend(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, ctx := origintest.Start(t, 3, nil), t.Context()
		publish(c, "whole", 1)
		torn, absent := publish(c, "torn", 2), publish(c, "absent", 3)
		entry, err := c.Operator.Title(ctx, "absent")
		require.NoError(t, err)
		c.AwaitHealed()
		c.Stop(0, 1, 2)
		disk, err := blob.OpenDisk(filepath.Join(c.Configs[0].Dir, "titles"), 0)
		require.NoError(t, err)
		require.NoError(t, errors.Join(disk.Delete(ctx, []title.Hash{torn[1].Hash, entry.Manifest, absent[0].Hash}), disk.Close()))

		var told []string
		_, err = origin.Refounding{Storage: c.Configs[0].Storage, Bundle: c.Authority.Bundle, Tell: func(line string) { told = append(told, line) }}.Salvage(ctx)
		require.NoError(t, err)
		said := strings.Join(told, "\n")
		require.Contains(t, said, `1 chunk of "torn"`)
		require.Contains(t, said, `the manifest of "absent"`)
		require.Contains(t, said, "roadside mend")
		require.NotContains(t, said, `"whole"`)

		kept := c.Configs[1].Dir
		c.Configs[1].Dir, c.Configs[2].Dir = t.TempDir(), t.TempDir()
		c.StartAll()
		c.Await(func() error { _, err := backup.Mend(ctx, c.Operator, kept); return err })
		requirePlays(t, c, "torn", torn)
		requirePlays(t, c, "absent", absent)
	})
}
