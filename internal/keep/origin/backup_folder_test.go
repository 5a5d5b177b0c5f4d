package origin_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

func TestNoNodeRunsOnABackupsFolder(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, dir := origintest.Start(t, 1, nil), t.TempDir()
		objects := publish(c, "film", 1)
		save(t, c, dir)
		config := c.Configs[0]
		config.Dir, config.Listen = dir, "127.0.0.1:0"
		_, err := origin.Restore(t.Context(), dir, config.Storage, c.Authority.Bundle)
		require.ErrorContains(t, err, "is a backup")
		_, err = origin.New(t.Context(), config)
		require.ErrorContains(t, err, "is a backup")
		restoreLone(t, c, dir, "")
		requirePlays(t, c, "film", objects)
	})
}

func TestNoBackupGoesIntoANodesFolder(t *testing.T) {
	origintest.OnBothEtcds(t, func(t *testing.T, etcd origintest.Etcd) {
		c, other := origintest.Start(t, 1, nil), etcd.Start(t, 1, nil)
		objects := publish(other, "film", 1)
		other.Stop(0)
		_, err := backup.Options{Keep: 1}.Save(t.Context(), c.Operator, c.Authority.Bundle, other.Configs[0].Dir)
		require.ErrorContains(t, err, "is an origin node's folder")
		other.StartAll()
		requirePlays(t, other, "film", objects)
	})
}
