package catalogue

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/originapi"
)

// layoutKey is outside the root, since no mirror needs it.
const layoutKey = WitnessPrefix + "layout"

// SomeNodes stands for Nodes in a cluster that was prepared on disks, until its first node starts.
const SomeNodes = -1

// Layout is where a cluster keeps its objects. A node that went by flags of its own would acknowledge titles
// with too few copies, or where no other node looks.
type Layout struct {
	// Era is that for which it holds.
	Era uint32
	// Nodes is how many have copies on their disks, or 0 with a bucket.
	Nodes int
	// Marker is the node that is to mark the bucket as the cluster's, until it has.
	Marker string `cbor:",omitempty"`
}

// Layout gives the cluster's layout, which is zero if none is recorded. If next gives another for it, that is recorded and returned.
func (c *mirror) Layout(ctx context.Context, next func(Layout) Layout) (layout Layout, err error) {
	err = c.Update(ctx, func() error {
		ctx, cancel := context.WithTimeout(ctx, attemptWait)
		defer cancel()
		recorded, err := c.readLayout(ctx, c.Era())
		if err != nil {
			return err
		}
		layout = next(recorded.value)
		if layout == recorded.value {
			return nil
		}
		unchanged := clientv3.Compare(clientv3.ModRevision(layoutKey), "=", recorded.revision)
		result, err := c.etcd.Txn(ctx).If(unchanged).Then(clientv3.OpPut(layoutKey, encodeValue(layoutKey, layout))).Commit()
		return c.outcome(err == nil && result.Succeeded, err)
	})
	return layout, err
}

// ReadLayout needs no mirror. The layout is zero if none is recorded for the era.
func (c *mirror) ReadLayout(ctx context.Context, era uint32) (Layout, error) {
	recorded, err := c.readLayout(ctx, era)
	return recorded.value, err
}

func (c *mirror) readLayout(ctx context.Context, era uint32) (recorded row[Layout], err error) {
	found, err := c.etcd.Get(ctx, layoutKey)
	if err != nil {
		return recorded, c.noMajority(err)
	}
	for _, kv := range found.Kvs {
		recorded.revision = kv.ModRevision
		err = decodeValue(layoutKey, kv.Value, &recorded.value)
	}
	if recorded.value.Era != era {
		recorded.value = Layout{}
	}
	return recorded, err
}

// NamesObjects reports whether the catalogue has any version or blob. It needs no mirror.
func (c *mirror) NamesObjects(ctx context.Context) (bool, error) {
	for _, kind := range []string{"version", "blob"} {
		found, err := c.etcd.Get(ctx, newTable[struct{}](kind, nil).prefix, clientv3.WithPrefix(), clientv3.WithCountOnly())
		if err != nil {
			return false, c.noMajority(err)
		} else if found.Count > 0 {
			return true, nil
		}
	}
	return false, nil
}

// Record gives a restored cluster its layout, if it is among the records that it is founded on.
func (l Layout) Record() originapi.Record {
	return originapi.Record{Key: []byte(layoutKey), Value: []byte(encodeValue(layoutKey, l))}
}
