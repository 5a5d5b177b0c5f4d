package catalogue

import "go.etcd.io/etcd/api/v3/mvccpb"

// calm says since when a sweeper's record has named no deletes. A disk's never does, and is written after each
// sweep. Without this, a publish would read those writes from etcd's history, and have the whole database checked for each.
type calm struct {
	// since is a revision after which the mirror has seen every write of the record, and none was busy.
	since int64
	// created and version are etcd's for the last write. They tell whether the next one seen follows it directly.
	created, version int64
}

func (c calm) after(write *mvccpb.KeyValue, busy bool) calm {
	follows := write.CreateRevision == c.created && write.Version == c.version+1
	if busy || !follows {
		c.since = write.ModRevision
	}
	c.created, c.version = write.CreateRevision, write.Version
	return c
}
