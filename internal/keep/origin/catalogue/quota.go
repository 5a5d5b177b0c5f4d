package catalogue

import (
	"context"
	"errors"
	"net/http"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
)

// probeEvery is the time between two probes of the quota. Each is an entry in etcd's log.
const probeEvery = time.Second

// ErrQuota is the Problem of a node that serves, and has nothing wrong with it but a full etcd.
var ErrQuota = wire.Errorf(http.StatusInsufficientStorage,
	"etcd's database has reached its quota, and takes no writes: compact and defragment it or raise the quota, then run etcdctl alarm disarm")

// WatchQuota keeps Writable up to date until ctx ends. Its probe is a write whose condition never
// holds, which a full etcd refuses all the same, and which needs no more rights than any other.
func (c *mirror) WatchQuota(ctx context.Context) {
	never := clientv3.Compare(clientv3.Version(headKey), "<", 0)
	for ; ctx.Err() == nil; pause.For(ctx, probeEvery) {
		probe, cancel := context.WithTimeout(ctx, attemptWait)
		_, err := c.etcd.Txn(probe).If(never).Then(clientv3.OpPut(headKey, "")).Commit()
		cancel()
		c.noteQuota(err)
	}
}

// noteQuota takes in the result of a write, and reports whether it met the quota.
func (c *mirror) noteQuota(err error) bool {
	full := errors.Is(err, rpctypes.ErrNoSpace)
	if full || err == nil {
		c.full.Store(full)
	}
	return full
}

// Writable returns an error while etcd refuses writes for lack of quota.
func (c *mirror) Writable() error {
	if c.full.Load() {
		return ErrQuota
	}
	return nil
}
