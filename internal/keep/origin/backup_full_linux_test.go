package origin_test

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/lab/netns"
	"velmora.example/roadside.git/internal/lab/netns/netnstest"
	"velmora.example/roadside.git/internal/media/title"
)

// fullBackup has a snapshot with the title "old", and a later one in which that is purged and "kept" is new.
type fullBackup struct {
	*origintest.Cluster
	t    *testing.T
	disk netns.Disk
	kept []title.Object
}

func newFullBackup(t *testing.T) fullBackup {
	network, err := netns.New(t.Context())
	require.NoError(t, err)
	disk, err := network.AddDisk(t.Context(), t.TempDir())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(string(disk), syscall.MNT_DETACH)) })
	b := fullBackup{Cluster: origintest.Start(t, 1, nil), t: t, disk: disk}
	b.Publish(origintest.Draft("old", 1, 8, 500_000))
	save(t, b.Cluster, string(disk))
	purge(t, b.Cluster, "old")
	b.kept = publish(b.Cluster, "kept", 2)
	save(t, b.Cluster, string(disk))
	return b
}

func (b fullBackup) fillAndSave(keep int) error {
	require.NoError(b.t, b.disk.SetFull(b.t.Context(), true))
	_, err := backup.Options{Keep: keep}.Save(b.t.Context(), b.Operator, b.Authority.Bundle, string(b.disk))
	return err
}

func TestABackupOnAFullDiskDropsWhatItNeedNotKeep(t *testing.T) {
	netnstest.Run(t, func() {
		b := newFullBackup(t)
		draft, objects := origintest.Draft("new", 3, 4, 500_000)
		b.Publish(draft, objects)
		require.True(t, wire.DiskFull(b.fillAndSave(2)), "both snapshots are to stay")
		require.NoError(t, b.fillAndSave(1))
		restoreLone(t, b.Cluster, string(b.disk), "")
		requirePlays(t, b.Cluster, "new", objects)
	})
}

func TestMakingRoomSparesWhatAnUnfinishedBackupHasCopied(t *testing.T) {
	netnstest.Run(t, func() {
		b, elsewhere := newFullBackup(t), t.TempDir()
		dir := string(b.disk)
		copied := publish(b.Cluster, "copied", 3)
		save(t, b.Cluster, elsewhere)
		titles, err := blob.OpenIndexed(filepath.Join(dir, "titles"), filepath.Join(dir, "index"), 0)
		require.NoError(t, err)
		chosen, err := backup.Choose(elsewhere, "", b.Authority.Bundle)
		require.NoError(t, err)
		chosen.Blobs = nil
		_, err = backup.Unpack(t.Context(), elsewhere, chosen.Snapshot, titles, nil)
		require.NoError(t, errors.Join(err, titles.Close()))
		stopAndLose(t, b.Cluster, "titles", copied[0].Hash)
		b.StartAll()
		b.Publish(origintest.Draft("long", 4, 20, 500_000))

		require.True(t, wire.DiskFull(b.fillAndSave(1)))
		left, err := blob.ReadDisk(filepath.Join(dir, "titles"))
		require.NoError(t, err)
		defer left.Close()
		require.True(t, left.ReadsAgain(t.Context(), copied[0].Hash))
	})
}

func TestNoRoomIsMadeBesideASnapshotThatIsNotWhole(t *testing.T) {
	netnstest.Run(t, func() {
		b := newFullBackup(t)
		flip(t, filepath.Join(string(b.disk), "titles", "*.pack"), b.kept[0].Data)
		stopAndLose(t, b.Cluster, "titles", b.kept[0].Hash)
		b.StartAll()
		b.Publish(origintest.Draft("long", 4, 20, 500_000))
		require.ErrorContains(t, b.fillAndSave(1), "the older ones stay")
		snapshots, err := os.ReadDir(filepath.Join(string(b.disk), "snapshots"))
		require.NoError(t, err)
		require.Len(t, snapshots, 2)
	})
}
