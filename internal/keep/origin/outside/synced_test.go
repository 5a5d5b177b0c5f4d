package outside_test

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/keep/origin/outside"
	"velmora.example/roadside.git/internal/keep/origin/peer"
)

type usedFolder struct{}

func (usedFolder) Empty() bool { return false }

func (usedFolder) Join() {}

func (usedFolder) Inspect(context.Context, *clientv3.Client, uint32) (bool, error) { return true, nil }

func TestAWriteReturnsOnlyOnceItsMarkOutlastsAPowerCut(t *testing.T) {
	t.Parallel()
	w, err := outside.OpenWitness(outside.Config{
		Etcd: origintest.NewMovableEtcd(t, t.TempDir()).Config, Group: peer.NewGroup([]string{"127.0.0.1:0"}, 1, nil),
		Path: filepath.Join(t.TempDir(), "witness"), Folder: usedFolder{}, Bucket: true, Log: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	defer w.Close()
	disk, errDone := w.OnSlowDisk(), errors.New("done")
	require.ErrorIs(t, w.Run(t.Context(), func(ctx context.Context, etcd *clientv3.Client) error {
		records := catalogue.New(etcd, new(trust.Revocations))
		var following sync.WaitGroup
		defer following.Wait()
		ctx, stop := context.WithCancel(ctx)
		defer stop()
		following.Go(func() { _ = records.Follow(ctx) }) // Found shows its failure.
		require.NoError(t, records.Found(ctx, 1, nil))
		for range 5 {
			put, err := etcd.Put(ctx, "key", "value")
			require.NoError(t, err)
			require.GreaterOrEqual(t, disk.Lasting.Load(), put.Header.Revision)
		}

		require.NoError(t, w.AwaitSynced(ctx))
		require.NoError(t, w.Writable())

		disk.Fails.Store(true)
		failing, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		_, err := etcd.Put(failing, "key", "unsynced")
		require.ErrorIs(t, err, context.DeadlineExceeded)
		brief, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		require.ErrorIs(t, w.AwaitSynced(brief), context.DeadlineExceeded, "a repeat finds the write done")
		require.NoError(t, w.Writable(), "the disk may only be slow")
		require.Eventually(t, func() bool { return w.Writable() != nil }, 20*time.Second, 100*time.Millisecond)
		require.ErrorContains(t, w.Writable(), "the disks of [origin1]")
		disk.Syncs.Lock()
		defer disk.Syncs.Unlock()
		patient, cancel := context.WithTimeout(ctx, origintest.Patience)
		defer cancel()
		_, err = etcd.Get(patient, "key")
		require.NoError(t, err, "a read waits for no sync")
		return errDone
	}), errDone)
}
