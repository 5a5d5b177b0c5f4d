package catalogue

import (
	"context"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/base/pause"
)

// etcd gives every lease its full time again at each election, so receipts would pile up wherever nodes restart. Each of
// their leases therefore has a key whose version counts its age in ticks. A node adds one only after it has seen the key
// stand still for a tick, so no receipt goes early, whatever the wall clocks say.
const receiptAgePrefix = "receipt-ages/"

// ExpireReceipts deletes the receipts that have been kept long enough, until ctx ends.
func (c *Commands) ExpireReceipts(ctx context.Context) {
	var ages map[clientv3.LeaseID]int64
	for pause.For(ctx, c.leaseSharedFor()) {
		ages = c.ageReceipts(ctx, ages)
	}
}

// ageReceipts takes the leases' ages of a tick ago, and gives those that it can tell now. A failure only costs a tick.
func (c *Commands) ageReceipts(ctx context.Context, before map[clientv3.LeaseID]int64) map[clientv3.LeaseID]int64 {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	receipts, err := c.mirror.etcd.Get(ctx, receiptPrefix, clientv3.WithPrefix())
	if err != nil {
		return nil
	}
	byLease := map[clientv3.LeaseID][]string{}
	for _, kv := range receipts.Kvs {
		byLease[clientv3.LeaseID(kv.Lease)] = append(byLease[clientv3.LeaseID(kv.Lease)], string(kv.Key))
	}
	ages := map[clientv3.LeaseID]int64{}
	for lease, keys := range byLease {
		if lease == clientv3.NoLease {
			_ = c.leaseRestored(ctx, keys)
		} else if age, err := c.ageLease(ctx, lease, before[lease]); err == nil {
			ages[lease] = age
		}
	}
	return ages
}

// leaseRestored begins the time of receipts that have come from a snapshot.
func (c *Commands) leaseRestored(ctx context.Context, keys []string) error {
	lease, err := c.receiptLease(ctx)
	for i := 0; err == nil && i < len(keys); i++ {
		_, err = c.mirror.etcd.Put(ctx, keys[i], "", clientv3.WithIgnoreValue(), clientv3.WithLease(lease))
	}
	return err
}

// ageLease adds a tick to a lease's age if that is still as it was, and revokes a lease that is old enough.
func (c *Commands) ageLease(ctx context.Context, lease clientv3.LeaseID, was int64) (age int64, err error) {
	key := fmt.Sprintf("%s%x", receiptAgePrefix, lease)
	add := clientv3.OpPut(key, encodeValue(key, struct{}{}), clientv3.WithLease(lease))
	_, err = c.mirror.etcd.Txn(ctx).If(clientv3.Compare(clientv3.Version(key), "=", was)).Then(add).Commit()
	if err != nil {
		return 0, err
	}
	found, err := c.mirror.etcd.Get(ctx, key)
	if err != nil || len(found.Kvs) == 0 {
		return 0, err
	}
	age = found.Kvs[0].Version
	// The first version stands for no time, and the lease takes receipts for one tick.
	if time.Duration(age-2)*c.leaseSharedFor() > c.KeepReceipts {
		_, err = c.mirror.etcd.Revoke(ctx, lease)
	}
	return age, err
}
