package member

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
)

// Salvage lets read see the metadata that a stopped node has, without the word of any peer. If
// read succeeds, the folder leaves its cluster, and is as an empty one to etcd.
func Salvage(ctx context.Context, dir string, read func(*clientv3.Client) error) error {
	f := folder(dir)
	if !f.hasLog() {
		return fmt.Errorf("%s holds no metadata to salvage", dir)
	}
	// Forcing a cluster of one rewrites the log, so it is done to a copy.
	config := baseConfig(f.path("etcd.salvage"), slog.Default())
	config.ForceNewCluster = true
	if err := errors.Join(os.RemoveAll(config.Dir), os.CopyFS(config.Dir, os.DirFS(f.etcd()))); err != nil {
		return err
	}
	defer os.RemoveAll(config.Dir)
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
	if err := read(client); err != nil {
		return err
	}
	return errors.Join(f.setAside(), os.RemoveAll(f.path(stateName)))
}
