package main

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/keep/origin"
)

// inside runs the stopped nodes within this process while work lasts, which lets that reach their etcd.
func (c *cluster) inside(ctx context.Context, work func(etcd *clientv3.Client)) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	keys := must(trust.LoadAuthority(filepath.Join(c.dir, "keys", "origin.pem")))
	var etcd atomic.Pointer[clientv3.Client]
	var running errgroup.Group
	for node := range nodes {
		opened := must(origin.New(ctx, origin.Config{
			Storage: origin.Storage{Dir: c.folder(node)}, Authority: keys, Peers: c.addresses, Number: node + 1, Listen: c.addresses[node],
			Log: slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError})),
			Mount: func(_ context.Context, host *origin.Host) (func(context.Context) error, error) {
				etcd.Store(host.Etcd)
				return func(context.Context) error { return nil }, nil
			},
		}))
		running.Go(func() error { return opened.Run(ctx) })
	}
	c.awaitHealed(ctx)
	work(etcd.Load())
	stop()
	check(running.Wait())
}

// passAnHour compacts etcd's history, as it does by itself. It may wait for the end of that.
func passAnHour(ctx context.Context, etcd *clientv3.Client, wait bool) {
	var options []clientv3.CompactOption
	if wait {
		options = append(options, clientv3.WithCompactPhysical())
	}
	must(etcd.Compact(ctx, must(etcd.Get(ctx, "any")).Header.Revision, options...))
}

// passAWeek deletes the commands' receipts, as their leases do.
func passAWeek(ctx context.Context, etcd *clientv3.Client) {
	must(etcd.Delete(ctx, "receipts/", clientv3.WithPrefix()))
}
