package catalogue

import (
	"context"
	"crypto/rand"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/title"
)

const (
	clusterName = "settings"
	// identityName is a row of its own, since a cluster that an earlier release founded gets it later.
	identityName = "identity"
	// WitnessPrefix begins the keys by which nodes tell that an outside etcd has gone back.
	WitnessPrefix = "witness/"
	// pageKeys is how many keys Snapshot reads at a time.
	pageKeys = 2000
)

// cluster is written last when a cluster is founded. No node serves before that.
type cluster struct {
	Era uint32
	// Identity tells the cluster from every other, even one that was restored from its backup.
	Identity string `cbor:",omitempty"`
}

func clusterTable() *table[cluster] { return newTable[cluster]("cluster", nil) }

// ReadEra reads the record that EraIn takes.
func ReadEra() clientv3.Op { return clientv3.OpGet(clusterTable().prefix + clusterName) }

// InEra holds while the cluster is in an era.
func InEra(era uint32) clientv3.Cmp {
	key := clusterTable().prefix + clusterName
	return clientv3.Compare(clientv3.Value(key), "=", encodeValue(key, cluster{Era: era}))
}

// IdentityRecord gives a restored cluster its identity, if it is among the records that it is founded on.
func IdentityRecord(identity string) originapi.Record {
	op := clusterTable().put(identityName, cluster{Identity: identity})
	return originapi.Record{Key: op.KeyBytes(), Value: op.ValueBytes()}
}

// Identify gives a founded cluster's identity, and first draws one if it has none.
func (c *Catalogue) Identify(ctx context.Context) (identity string, err error) {
	err = c.Update(ctx, func() error {
		c.mu.RLock()
		record, unchanged := c.cluster.rows[identityName], c.cluster.unchanged(identityName)
		c.mu.RUnlock()
		identity = record.value.Identity
		if identity != "" {
			return nil
		}
		identity = rand.Text()
		return c.write(ctx, []clientv3.Cmp{unchanged}, c.cluster.put(identityName, cluster{Identity: identity}))
	})
	return identity, err
}

// Changes counts the writes to the catalogue since the cluster was founded.
func (c *Catalogue) Changes(ctx context.Context) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, attemptWait)
	defer cancel()
	head, err := c.etcd.Get(ctx, headKey)
	if err != nil || len(head.Kvs) == 0 {
		return 0, err
	}
	return head.Kvs[0].Version, nil
}

// Refound takes a cluster from one era to another where it is, as a salvage does. It needs no mirror.
func (c *Catalogue) Refound(ctx context.Context, from uint32, to Layout, identity string, also clientv3.Op) error {
	return c.write(ctx, []clientv3.Cmp{InEra(from)}, also, clientv3.OpDelete(c.tokens.prefix, clientv3.WithPrefix()),
		c.cluster.put(identityName, cluster{Identity: identity}), c.cluster.put(clusterName, cluster{Era: to.Era}),
		clientv3.OpPut(layoutKey, encodeValue(layoutKey, to)), c.garbage.put(straysName, struct{}{}))
}

// Era gives the cluster's era, or 0 before it is founded.
func (c *Catalogue) Era() uint32 {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.cluster.rows[clusterName].value.Era
}

// EraIn gives the era if a record is the one that holds it, and is intact. Otherwise it gives 0.
func EraIn(record *mvccpb.KeyValue) uint32 {
	settings := clusterTable()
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
			if kv.Lease == 0 && !c.passing(key) {
				snapshot.Records = append(snapshot.Records, forBackup(kv))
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
	for _, prefix := range []string{headKey, WitnessPrefix, c.cluster.prefix, c.garbage.prefix, c.sweepers.prefix, c.tokens.prefix} {
		if strings.HasPrefix(key, prefix) {
			return true
		}
	}
	return false
}
