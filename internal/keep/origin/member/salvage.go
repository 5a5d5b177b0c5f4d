package member

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/raft/v3/raftpb"

	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/keep/origin/member/admit"
	"velmora.example/roadside.git/internal/keep/origin/nodefile"
)

// Salvage lets read see the metadata that a stopped node has, if that passes every check which a start
// makes without a peer. If read succeeds, the folder leaves its cluster, and is as an empty one to etcd.
func Salvage(ctx context.Context, dir string, read func(etcd *clientv3.Client, foundedAt int64) error) error {
	f := folder(dir)
	if !f.hasLog() && f.restored() {
		return fmt.Errorf("%s is already prepared: start it as node 1, and the other nodes on empty folders", dir)
	}
	if !f.hasLog() {
		return fmt.Errorf("%s holds no metadata to salvage", dir)
	}
	s, err := f.load()
	if err != nil {
		return err
	}
	if s.Phase == admit.Rejoining {
		return f.unfit(errors.New("it had given up its own, and had not yet caught up from its peers"))
	}
	err = f.inspect(s)
	if err != nil {
		return f.unfit(err)
	}
	// Forcing a cluster of one rewrites the log, so it is done to a copy.
	config := baseConfig(f.path("etcd.salvage"), slog.Default())
	config.ForceNewCluster = true
	if err := errors.Join(os.RemoveAll(config.Dir), os.CopyFS(config.Dir, os.DirFS(f.etcd()))); err != nil {
		return err
	}
	defer os.RemoveAll(config.Dir)
	err = commitWholeLog(datadir.ToWALDir(config.Dir))
	if err != nil {
		return fmt.Errorf("etcd's log: %w", err)
	}
	server, err := launch(config)
	if err != nil {
		return err
	}
	defer stopEtcd(server)
	select {
	case <-server.Server.ReadyNotify():
	case <-ctx.Done():
		return ctx.Err()
	}
	client := v3client.New(server.Server)
	defer client.Close()
	records := newLedger(client.KV, func(error) {}) // There is no cluster to leave.
	err = records.verify(ctx, s.Checksum)
	if err != nil {
		return f.unfit(err)
	}
	client.KV = records.KV
	if err := read(client, s.Founding.At); err != nil {
		return err
	}
	// The name is new each time: what was set aside before may hold more than this log does.
	err = os.Rename(f.etcd(), f.path("etcd.salvaged-"+time.Now().UTC().Format("20060102T150405.000Z")))
	if err != nil {
		return err
	}
	return errors.Join(os.RemoveAll(f.path(nodefile.State)), durable.SyncDir(dir))
}

// unfit refuses a salvage for a check that has failed.
func (f folder) unfit(cause error) error {
	return fmt.Errorf("the metadata in %s fails its checks, and is left as it is: %w\n"+
		"Unless that can be put right, salvage another node's folder, or restore from a backup", f, cause)
}

// commitWholeLog keeps etcd from dropping the last entries of a log. A follower learns that an entry
// is committed only after the write has been acknowledged, and does not sync that news.
func commitWholeLog(dir string) error {
	return rewriteState(dir, func(state *raftpb.HardState, entries []*raftpb.Entry) {
		if len(entries) > 0 {
			state.Commit = entries[len(entries)-1].Index
		}
	})
}
