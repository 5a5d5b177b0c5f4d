package catalogue

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/originapi"
)

// claimPrefix is outside the root, since no mirror needs claims. They have leases, so no backup has them either.
const claimPrefix = "claims/"

// Claim gives a title to a holder for originapi.ClaimLife, unless another has it. It returns who has it then.
// Call it within an Update.
func (c *Commands) Claim(ctx context.Context, name, holder string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, attemptWait)
	defer cancel()
	key := claimPrefix + name
	standing, err := c.guards(ActorOf(ctx), nil)
	if err != nil {
		return "", err
	}
	found, err := c.mirror.etcd.Get(ctx, key)
	if err != nil {
		return "", c.mirror.noMajority(err)
	}
	var revision int64
	for _, claim := range found.Kvs {
		if string(claim.Value) != holder {
			return string(claim.Value), nil
		}
		revision = claim.ModRevision
	}
	lease, err := c.mirror.etcd.Grant(ctx, int64(originapi.ClaimLife.Seconds()))
	var result *clientv3.TxnResponse
	if err == nil {
		unchanged := clientv3.Compare(clientv3.ModRevision(key), "=", revision)
		result, err = c.mirror.etcd.Txn(ctx).If(append(standing, unchanged)...).Then(clientv3.OpPut(key, holder, clientv3.WithLease(lease.ID))).Commit()
	}
	switch {
	case c.mirror.noteQuota(err):
		return "", ErrQuota
	case err != nil:
		return "", c.mirror.noMajority(err)
	case !result.Succeeded:
		return "", ErrRetry
	}
	return holder, nil
}

// Unclaim ends a holder's claim on a title. Call it within an Update.
func (c *Commands) Unclaim(ctx context.Context, name, holder string) error {
	ctx, cancel := context.WithTimeout(ctx, attemptWait)
	defer cancel()
	key := claimPrefix + name
	standing, err := c.guards(ActorOf(ctx), nil)
	if err != nil {
		return err
	}
	_, err = c.mirror.etcd.Txn(ctx).If(append(standing, clientv3.Compare(clientv3.Value(key), "=", holder))...).Then(clientv3.OpDelete(key)).Commit()
	if err != nil {
		return c.mirror.noMajority(err)
	}
	return nil
}
