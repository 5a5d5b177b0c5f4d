package origin_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/lab/netns"
	"velmora.example/roadside.git/internal/lab/netns/netnstest"
)

func TestABackupOnAFullDiskDropsWhatItNeedNotKeep(t *testing.T) {
	netnstest.Run(t, func() {
		network, err := netns.New(t.Context())
		require.NoError(t, err)
		disk, err := network.AddDisk(t.Context(), t.TempDir())
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, syscall.Unmount(string(disk), syscall.MNT_DETACH)) })
		c, dir := origintest.Start(t, 1, nil), string(disk)
		c.Publish(origintest.Draft("old", 1, 8, 500_000))
		save(t, c, dir)
		purge(t, c, "old")
		save(t, c, dir)
		draft, objects := origintest.Draft("new", 2, 4, 500_000)
		c.Publish(draft, objects)
		require.NoError(t, disk.SetFull(t.Context(), true))

		_, err = backup.Options{Keep: 2}.Save(t.Context(), c.Operator, c.Authority.Bundle, dir)
		require.True(t, wire.DiskFull(err), "both snapshots are to stay: %v", err)
		_, err = backup.Options{Keep: 1}.Save(t.Context(), c.Operator, c.Authority.Bundle, dir)
		require.NoError(t, err)
		restoreLone(t, c, dir, "")
		requirePlays(t, c, "new", objects)
	})
}
