package catalogue

import (
	"context"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/originapi"
	"velmora.example/roadside.git/internal/title"
)

const (
	clusterName = "settings"
	// pageKeys is how many keys Snapshot reads at a time.
	pageKeys = 2000
)

// cluster is written last when a cluster is founded. No node serves before that.
type cluster struct {
	Era uint32
}

// Era gives the cluster's era, or 0 before it is founded.
func (c *Catalogue) Era() uint32 {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.cluster.rows[clusterName].value.Era
}

// EraIn gives the era if a record is the one that holds it, and is intact. Otherwise it gives 0.
func EraIn(record *mvccpb.KeyValue) uint32 {
	settings := newTable[cluster]("cluster", nil)
	if settings.apply(string(record.Key), record.Value, record.ModRevision, false) != nil {
		return 0
	}
	return settings.rows[clusterName].value.Era
}

// Found loads records, if there are any, into a cluster that is not yet founded, and then founds it.
func (c *Catalogue) Found(ctx context.Context, era uint32, records []originapi.Record) error {
	var ops []clientv3.Op
	for _, record := range records {
		ops = append(ops, clientv3.OpPut(string(record.Key), string(record.Value)))
	}
	unfounded := clientv3.Compare(clientv3.ModRevision(c.cluster.prefix+clusterName), "=", 0)
	return c.writeAll(ctx, []clientv3.Cmp{unfounded}, append(ops, c.cluster.put(clusterName, cluster{Era: era})))
}

// Snapshot reads, at one revision, all that a backup needs of etcd, mounted parts' keys included.
func (c *Catalogue) Snapshot(ctx context.Context) (originapi.Snapshot, error) {
	var snapshot originapi.Snapshot
	settings := newTable("cluster", func(_ string, v cluster, _ bool) { snapshot.Era = v.Era })
	versions := newTable("version", func(_ string, v version, _ bool) { snapshot.Manifests = append(snapshot.Manifests, v.Manifest) })
	blobs := newTable("blob", func(_ string, digest title.Hash, _ bool) { snapshot.Blobs = append(snapshot.Blobs, digest) })
	for from, revision, more := firstKey, int64(0), true; more; {
		page, err := c.etcd.Get(ctx, from, clientv3.WithFromKey(), clientv3.WithRev(revision), clientv3.WithLimit(pageKeys))
		if err != nil {
			return snapshot, err
		}
		if err := checkRecords(page.Kvs); err != nil {
			return snapshot, err
		}
		if more = page.More; revision == 0 {
			revision = page.Header.Revision
		}
		for _, kv := range page.Kvs {
			key := string(kv.Key)
			if from = key + "\x00"; kv.Lease == 0 && !c.passing(key) {
				snapshot.Records = append(snapshot.Records, originapi.Record{Key: kv.Key, Value: kv.Value})
			}
			for _, apply := range []func(string, []byte, int64, bool) error{settings.apply, versions.apply, blobs.apply} {
				if err := apply(key, kv.Value, kv.ModRevision, false); err != nil {
					return snapshot, err
				}
			}
		}
	}
	return snapshot, nil
}

// passing reports whether a key must not outlive a restore. A restored token could be used twice.
func (c *Catalogue) passing(key string) bool {
	for _, prefix := range []string{headKey, c.cluster.prefix, c.garbage.prefix, c.sweepers.prefix, c.tokens.prefix} {
		if strings.HasPrefix(key, prefix) {
			return true
		}
	}
	return false
}
