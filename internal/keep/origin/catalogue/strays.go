package catalogue

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/media/title"
)

// A salvaged catalogue may be older than the stores, and name blobs that later ones have replaced. Those later
// ones are strays. No blob is swept until the mounted part has looked through them.
const straysName = "strays"

// StraysRecord has a salvaged cluster keep its strays, if it is among the records that it is founded on.
func StraysRecord() originapi.Record {
	op := newTable[struct{}]("garbage", nil).put(straysName, struct{}{})
	return originapi.Record{Key: op.KeyBytes(), Value: op.ValueBytes()}
}

// KeepsStrays reports, from the mirror, whether a shelf must not be swept yet.
func (c *Shelves) KeepsStrays(shelf Shelf) bool {
	c.mirror.mu.RLock()
	defer c.mirror.mu.RUnlock()
	_, kept := c.garbage.rows[straysName]
	return kept && shelf == Blobs
}

// DropLostBlobs writes off the blobs that read finds lost, while a condition holds. A salvaged catalogue may name some
// that were swept long ago, and no node would ever be healed.
func (c *Shelves) DropLostBlobs(ctx context.Context, while clientv3.Cmp, read func(title.Hash) error) error {
	for _, digest := range c.keptBlobs() {
		err := c.WriteOff(ctx, digest, while, read)
		if err != nil {
			return err
		}
	}
	return nil
}

// WriteOff is DropLostBlobs for one.
func (c *Shelves) WriteOff(ctx context.Context, digest title.Hash, while clientv3.Cmp, read func(title.Hash) error) error {
	return c.mirror.Update(ctx, func() error {
		c.mirror.mu.RLock()
		unchanged := c.blobs.unchanged(digest.String()) // It may be put again after the read.
		c.mirror.mu.RUnlock()
		err := read(digest)
		if !blob.Lost(err) {
			return err
		}
		return c.mirror.write(ctx, []clientv3.Cmp{unchanged, while}, c.blobs.remove(digest.String()), c.writtenOff.put(digest.String(), digest))
	})
}

// ReleaseStrays lets blobs be swept again, while a condition holds.
func (c *Shelves) ReleaseStrays(ctx context.Context, while clientv3.Cmp) error {
	return c.mirror.Update(ctx, func() error { return c.mirror.write(ctx, []clientv3.Cmp{while}, c.garbage.remove(straysName)) })
}
