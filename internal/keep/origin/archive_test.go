package origin_test

import (
	"context"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/title"
)

// The mounted part gives up what it can make anew, and doesn't know the audit log's parts.
func TestTheEndOfASalvageLeavesTheAuditLogToTheOrigin(t *testing.T) {
	t.Parallel()
	c, dir, ctx := origintest.New(t, 1), t.TempDir(), t.Context()
	var host *origin.Host
	c.Configs[0].Mount = func(_ context.Context, h *origin.Host) (func(context.Context) error, error) {
		host = h
		return func(context.Context) error { return nil }, nil
	}
	snapshot := originapi.Snapshot{Era: 1}
	for i := range 3*catalogue.PartEntries + 1 {
		op := stored(t, fmt.Sprintf("origin/audit/%08x-%012x-LETTERS", 1, i), originapi.Action{Time: time.Now(), What: "publish"})
		snapshot.Records = append(snapshot.Records, originapi.Record{Key: op.KeyBytes(), Value: op.ValueBytes()})
	}
	require.NoError(t, backup.WriteSnapshot(filepath.Join(dir, backup.Latest), c.Authority.Bundle, snapshot))
	_, err := origin.Restore(ctx, dir, c.Configs[0].Storage, c.Authority.Bundle)
	require.NoError(t, err)
	c.StartAll()

	always := clientv3.Compare(clientv3.Version("no such key"), "=", 0)
	require.NoError(t, host.EndSalvage(ctx, always, func(title.Hash) error { return blob.ErrNotFound }))
	kept, err := backup.Save(ctx, c.Operator, c.Authority.Bundle, t.TempDir())
	require.NoError(t, err)
	require.NotEmpty(t, kept.Blobs)
}
