package catalogue

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/media/title"
)

// Shelf names one of a node's two stores. They are apart so that the routine deletion of old
// placements can never touch a title.
type Shelf string

// The shelves.
const (
	Titles Shelf = "titles" // manifests and chunks
	Blobs  Shelf = "blobs"  // placements and flow models
)

// Shelves has the blobs that are kept, the requests for sweeps, and the fences between those and publishes.
type Shelves struct {
	mirror     *mirror
	log        *AuditLog
	blobs      *table[title.Hash]
	writtenOff *table[title.Hash]
	garbage    *table[struct{}]
	sweepers   *table[sweeper]
	calms      map[string]calm // by a sweeper's name
}

func newShelves(m *mirror, log *AuditLog) *Shelves {
	c := &Shelves{
		mirror: m, log: log, calms: map[string]calm{}, writtenOff: mirrored[title.Hash](m, writtenOffTable, nil),
		blobs: mirrored[title.Hash](m, "blob", nil), garbage: mirrored[struct{}](m, "garbage", nil), sweepers: mirrored[sweeper](m, "sweeper", nil),
	}
	m.takers = append(m.takers, c.noteSweeper)
	return c
}

// noteSweeper takes in a change of any key, after the tables have.
func (c *Shelves) noteSweeper(record *mvccpb.KeyValue, deleted bool) error {
	name, isSweeper := strings.CutPrefix(string(record.Key), c.sweepers.prefix)
	if isSweeper {
		setOrDelete(c.calms, name, c.calms[name].after(record, c.sweepers.rows[name].value.Busy), !deleted)
	}
	return nil
}

// Deleting must not race with a publish that counts on the same bytes. There is no lock and no
// lease, so no pause can break this:
//
//   - A node records the objects that it is about to delete from a bucket, then reads the catalogue, deletes
//     those that it doesn't name, and records that it is done.
//   - A publish raises a Fence, counts the copies that no record named, and commits
//     only if no node's record has changed.
//
// So the publish either commits before a sweep reads the catalogue, or counts after it has ended. See Sweep for how
// a process that has died, or only seems to have, is relieved of its record.
//
// A disk stops counting its copies by itself, and then needs only VoidCounts.
type sweeper struct {
	Busy bool
	// Only, if set, has all that the node may be deleting. Release 04da27c set none for a disk.
	Only []title.Hash
	// Done is the revision of the last request for a sweep that the node has carried out.
	Done int64
	// Token is that of the Sweep that wrote the record. An earlier release wrote none.
	Token string `cbor:",omitempty"`
}

// Fence is a moment after which no sweep may begin, and no node may void the counts of its copies.
type Fence struct {
	// Sweeping names the nodes that are deleting.
	Sweeping []string
	only     map[string][]title.Hash
	shelf    Shelf
	revision int64
	holds    clientv3.Cmp
}

// Against names the nodes that may be deleting one of the objects, so that their copies must not be counted.
func (f Fence) Against(hashes []title.Hash) []string {
	return slices.DeleteFunc(slices.Clone(f.Sweeping), func(node string) bool { return !covers(f.only[node], hashes) })
}

// covers reports whether a busy node whose record names only some objects, or none, may be deleting one of hashes.
func covers(only, hashes []title.Hash) bool {
	doomed := map[title.Hash]bool{}
	for _, hash := range only {
		doomed[hash] = true
	}
	return len(doomed) == 0 || slices.ContainsFunc(hashes, func(hash title.Hash) bool { return doomed[hash] })
}

// Fence raises a fence, within an Update.
func (c *Shelves) Fence(shelf Shelf) Fence {
	c.mirror.mu.RLock()
	defer c.mirror.mu.RUnlock()
	prefix := string(shelf) + "/"
	fence := Fence{
		only: map[string][]title.Hash{}, shelf: shelf, revision: c.mirror.revision,
		holds: clientv3.Compare(clientv3.ModRevision(c.sweepers.prefix+prefix), "<", c.mirror.revision+1).WithPrefix(),
	}
	for name, record := range c.sweepers.rows {
		if node, ours := strings.CutPrefix(name, prefix); ours && record.value.Busy {
			fence.Sweeping, fence.only[node] = append(fence.Sweeping, node), record.value.Only
		}
	}
	return fence
}

// Carry moves a fence up to now, within an Update, if no step that was begun since has touched the objects.
// Otherwise a title that takes longer to count than a step takes could not be committed beside a long purge.
func (c *Shelves) Carry(ctx context.Context, raised Fence, hashes []title.Hash) (Fence, error) {
	now := c.Fence(raised.shelf)
	var changed []string
	c.mirror.mu.RLock()
	for name, record := range c.sweepers.rows {
		isChanged := strings.HasPrefix(name, string(raised.shelf)+"/") && record.revision > raised.revision
		mayMatter := voidsCounts(name) || c.calms[name].since > raised.revision
		if isChanged && mayMatter {
			changed = append(changed, c.sweepers.prefix+name)
		}
	}
	c.mirror.mu.RUnlock()
	if slices.ContainsFunc(changed, voidsCounts) {
		return now, fmt.Errorf("%w: a node has started or lost copies while they were being counted", ErrRetry)
	}
	for _, key := range changed {
		for at := now.revision; at > raised.revision; {
			record, err := c.sweeperAt(ctx, key, at)
			if err != nil {
				return now, err
			}
			if record.revision > raised.revision && record.value.Busy && covers(record.value.Only, hashes) {
				return now, fmt.Errorf("%w: a purge began while the copies were being counted", ErrRetry)
			}
			at = record.revision - 1
		}
	}
	return now, nil
}

// sweeperAt reads a record from etcd's history.
func (c *Shelves) sweeperAt(ctx context.Context, key string, revision int64) (record row[sweeper], err error) {
	ctx, cancel := context.WithTimeout(ctx, attemptWait)
	defer cancel()
	found, err := c.mirror.etcd.Get(ctx, key, clientv3.WithRev(revision))
	if err != nil {
		return record, c.mirror.noMajority(err)
	}
	if len(found.Kvs) == 0 {
		return record, nil
	}
	record.revision = found.Kvs[0].ModRevision
	return record, decodeValue(key, found.Kvs[0].Value, &record.value)
}

func (c *Shelves) keptBlobs() []title.Hash { return c.digestsIn(c.blobs) }

func (c *Shelves) digestsIn(blobs *table[title.Hash]) (digests []title.Hash) {
	c.mirror.mu.RLock()
	defer c.mirror.mu.RUnlock()
	for _, record := range blobs.rows {
		digests = append(digests, record.value)
	}
	return digests
}

func (c *Shelves) requestSweep(shelf Shelf) clientv3.Op {
	return c.garbage.put(string(shelf), struct{}{})
}

// PurgeUploads has every node delete what unfinished publishes have left, now or when it returns.
func (c *Shelves) PurgeUploads(ctx context.Context) error {
	return c.mirror.Update(ctx, func() error {
		return c.mirror.writeStep(ctx, Step{Last: true, Answer: struct{}{}}, nil, c.requestSweep(Titles), c.log.logged(ctx, "purge", "uploads"))
	})
}

// SweepDue reports whether a node has a sweep to begin or to finish, and the request that it is for.
func (c *Shelves) SweepDue(shelf Shelf, node string) (request int64, due bool) {
	c.mirror.mu.RLock()
	defer c.mirror.mu.RUnlock()
	request, record := c.garbage.rows[string(shelf)].revision, c.sweepers.rows[string(shelf)+"/"+node].value
	return request, record.Busy || record.Done < request
}

// HasBlob reports whether a blob is kept.
func (c *Shelves) HasBlob(digest title.Hash) bool {
	c.mirror.mu.RLock()
	defer c.mirror.mu.RUnlock()
	_, exists := c.blobs.rows[digest.String()]
	return exists
}

// KeepBlob records a blob that was found on a majority of nodes since the fence was raised.
func (c *Shelves) KeepBlob(ctx context.Context, fence Fence, digest title.Hash) error {
	return c.mirror.write(ctx, []clientv3.Cmp{fence.holds}, c.blobs.put(digest.String(), digest), c.writtenOff.remove(digest.String()))
}

// DropBlob forgets a blob while a condition holds, and has the nodes sweep.
func (c *Shelves) DropBlob(ctx context.Context, digest title.Hash, while clientv3.Cmp) error {
	return c.mirror.Update(ctx, func() error {
		c.mirror.mu.RLock()
		unchanged := c.blobs.unchanged(digest.String())
		c.mirror.mu.RUnlock()
		return c.mirror.write(ctx, []clientv3.Cmp{unchanged, while}, c.blobs.remove(digest.String()), c.writtenOff.remove(digest.String()), c.requestSweep(Blobs))
	})
}
