package catalogue

import (
	"context"
	"crypto/rand"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/originapi"
)

const (
	clusterName = "settings"
	// identityName is a row of its own, since a cluster that an earlier release founded gets it later.
	identityName = "identity"
	// lineageKey has a word that is drawn when a cluster is founded on nothing, and is kept by all that are restored from it.
	lineageKey = root + "lineage/word"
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

// ReadChanges reads the record whose version is the count that Changes gives.
func ReadChanges() clientv3.Op { return clientv3.OpGet(headKey) }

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
func (c *mirror) Identify(ctx context.Context) (identity string, err error) {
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
func (c *mirror) Changes(ctx context.Context) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, attemptWait)
	defer cancel()
	head, err := c.etcd.Get(ctx, headKey)
	if err != nil || len(head.Kvs) == 0 {
		return 0, err
	}
	return head.Kvs[0].Version, nil
}

// Era gives the cluster's era, or 0 before it is founded.
func (c *mirror) Era() uint32 {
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

// LineageIn tells origins apart by their snapshots' records. It is empty for one that an earlier release founded.
func LineageIn(records []originapi.Record) string {
	for _, record := range records {
		if string(record.Key) == lineageKey {
			return string(record.Value)
		}
	}
	return ""
}

// Found loads records, if there are any, into a cluster that is not yet founded, and then founds it.
func (c *mirror) Found(ctx context.Context, era uint32, records []originapi.Record) error {
	var ops []clientv3.Op
	for _, record := range records {
		ops = append(ops, clientv3.OpPut(string(record.Key), string(record.Value)))
	}
	if len(records) == 0 {
		ops = append(ops, clientv3.OpPut(lineageKey, encodeValue(lineageKey, rand.Text())))
	}
	unfounded := clientv3.Compare(clientv3.ModRevision(c.cluster.prefix+clusterName), "=", 0)
	return c.writeAll(ctx, []clientv3.Cmp{unfounded}, append(ops, c.cluster.put(clusterName, cluster{Era: era})))
}
