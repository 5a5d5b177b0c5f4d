package fleet

import (
	"context"
	"errors"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
)

// leaseSeconds is the shortest lease that etcd grants.
const leaseSeconds = 2

var errDeposed = errors.New("another node has taken over")

// campaign leads whenever this node is elected, until ctx ends.
func (n *node) campaign(ctx context.Context) {
	for {
		if err := n.stand(ctx); err != nil && ctx.Err() == nil {
			n.host.Log.Warn("not leading", "error", err)
		}
		if !sleep(ctx, retryPause) {
			return
		}
	}
}

// stand waits to be elected, and then serves one term.
func (n *node) stand(ctx context.Context) error {
	etcd := n.host.Etcd
	granting, cancel := context.WithTimeout(ctx, etcdWait)
	lease, err := etcd.Grant(granting, leaseSeconds)
	cancel()
	if err != nil {
		return err
	}
	session, err := concurrency.NewSession(etcd, concurrency.WithLease(lease.ID), concurrency.WithTTL(leaseSeconds))
	if err != nil {
		return err
	}
	defer session.Close()
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	context.AfterFunc(session.Ctx(), func() { stop(errDeposed) })
	election := concurrency.NewElection(session, strings.TrimSuffix(keyLeader, "/"))
	if err := election.Campaign(ctx, n.host.Self.Name); err != nil {
		return err
	}
	return n.lead(ctx, clientv3.Compare(clientv3.CreateRevision(election.Key()), "=", election.Rev()))
}
