// Package catalogue is the origin's metadata in etcd: titles and their versions, blobs, enrolment
// tokens, revocations and the audit log. Each node follows it into a mirror in memory.
//
// A read is linearizable if it comes after Sync. A write is a transaction that compares the
// revisions which it read from the mirror, so a stale mirror costs a retry and nothing else.
package catalogue

import (
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/media/title"
)

// Catalogue is one node's view of the metadata: a mirror, and the parts whose tables it fills. It is safe for concurrent use.
type Catalogue struct {
	*mirror

	AuditLog    *AuditLog
	Credentials *Credentials
	Commands    *Commands
	Shelves     *Shelves
	Library     *Library
	Leases      *Leases
	Backups     *Backups
	Withheld    *Withheld
}

// New makes an empty one, which Follow fills. It keeps revocations up to date.
func New(etcd *clientv3.Client, revocations *trust.Revocations) *Catalogue {
	c := &Catalogue{mirror: &mirror{Clock: time.Now, OnCommit: func(Committed) {}, etcd: etcd, advanced: make(chan struct{})}}
	c.Present = func() (earliest, latest time.Time) {
		now := c.Clock()
		return now, now
	}
	c.cluster = mirrored[cluster](c.mirror, "cluster", nil)
	c.Leases = newLeases(c.mirror)
	c.AuditLog = newAuditLog(c.mirror, func(blob title.Hash) bool { return c.Shelves.HasBlob(blob) })
	c.Backups = newBackups(c.mirror, c.AuditLog)
	c.Credentials = newCredentials(c.mirror, c.AuditLog, revocations)
	c.Commands = &Commands{mirror: c.mirror, log: c.AuditLog, callers: c.Credentials, KeepReceipts: ReceiptLife}
	c.Shelves = newShelves(c.mirror, c.AuditLog)
	c.Library = newLibrary(c.mirror, c.AuditLog, c.Shelves)
	c.Leases.log, c.Leases.credentials, c.Leases.library = c.AuditLog, c.Credentials, c.Library
	c.Withheld = newWithheld(c.mirror, c.AuditLog, c.Credentials, c.Library)
	c.Credentials.cluster = func() uint64 { return uint64(c.Withheld.Version().Cluster) }
	return c
}

// Roots lists what a shelf must keep: the blobs, or the manifests, which lead to their chunks.
func (c *Catalogue) Roots(shelf Shelf) []title.Hash {
	if shelf == Blobs {
		return c.Shelves.keptBlobs()
	}
	return c.Library.keptManifests()
}
