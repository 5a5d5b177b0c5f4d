package catalogue

import (
	"context"
	"slices"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/title"
)

// Refound takes a cluster from one era to another where it is, as a salvage does. It needs no mirror.
func (c *Catalogue) Refound(ctx context.Context, from originapi.Snapshot, to Layout, identity string, also clientv3.Op) error {
	revision, err := ExtentIn(from.Records, from.Era)
	if err != nil {
		return err
	}
	extent := extentRecord(from.Era, revision)
	return c.write(ctx, []clientv3.Cmp{InEra(from.Era)}, append(closeEra(to.Era), also, clientv3.OpDelete(c.Credentials.tokens.prefix, clientv3.WithPrefix()),
		clientv3.OpPut(string(extent.Key), string(extent.Value)),
		c.cluster.put(identityName, cluster{Identity: identity}), c.cluster.put(clusterName, cluster{Era: to.Era}),
		clientv3.OpPut(layoutKey, encodeValue(layoutKey, to)), c.Shelves.garbage.put(straysName, struct{}{}))...)
}

// Snapshot reads, at one revision, all that a backup needs of etcd, mounted parts' keys included.
func (c *Catalogue) Snapshot(ctx context.Context) (originapi.Snapshot, error) {
	var snapshot originapi.Snapshot
	settings := newTable("cluster", func(_ string, v cluster, _ bool) { snapshot.Era = max(snapshot.Era, v.Era) })
	versions := newTable("version", func(_ string, v version, _ bool) { snapshot.Manifests = append(snapshot.Manifests, v.Manifest) })
	blobs := newTable("blob", func(_ string, digest title.Hash, _ bool) { snapshot.Blobs = append(snapshot.Blobs, digest) })
	// etcd counts all the keys of a range for each answer, whatever its limit. So the pages' ends are found first.
	all, err := c.etcd.Get(ctx, firstKey, clientv3.WithFromKey(), clientv3.WithKeysOnly())
	if err != nil {
		return snapshot, err
	}
	for keys := range slices.Chunk(all.Kvs, pageKeys) {
		end := string(keys[len(keys)-1].Key) + "\x00"
		page, err := c.etcd.Get(ctx, string(keys[0].Key), clientv3.WithRange(end), clientv3.WithRev(all.Header.Revision))
		if err != nil {
			return snapshot, err
		}
		if err := checkRecords(page.Kvs); err != nil {
			return snapshot, err
		}
		wire.Progress(ctx)
		for _, kv := range page.Kvs {
			key := string(kv.Key)
			lasts := kv.Lease == 0 || strings.HasPrefix(key, receiptPrefix) // A command's receipt goes wherever its effect does.
			if lasts && !c.passing(key) {
				snapshot.Records = append(snapshot.Records, forBackup(kv))
			}
			for _, apply := range []func(string, []byte, int64, bool) error{settings.apply, versions.apply, blobs.apply} {
				if err := apply(key, kv.Value, kv.ModRevision, false); err != nil {
					return snapshot, err
				}
			}
		}
	}
	snapshot.Records = append(snapshot.Records, extentRecord(snapshot.Era, all.Header.Revision))
	return snapshot, nil
}

// passing reports whether a key must not outlive a restore. A restored token could be used twice.
func (c *Catalogue) passing(key string) bool {
	for _, prefix := range []string{headKey, WitnessPrefix, c.cluster.prefix, c.Shelves.garbage.prefix, c.Shelves.sweepers.prefix, c.Credentials.tokens.prefix, c.Backups.taken.prefix, c.Withheld.epochs.prefix} {
		if strings.HasPrefix(key, prefix) {
			return true
		}
	}
	return false
}
