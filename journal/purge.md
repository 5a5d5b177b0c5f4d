# Purging beside publishing

## The problem

Chunks are stored by hash, so titles share them. A publish counts the copies of its chunks and then
commits. If a purge deletes them in between, an acknowledged title is lost. With the guard below taken
out, `TestPurgesRaceWithPublishesThatShareChunks` lost a title in 3 runs of 3, within 5 to 14 s.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| count references to each chunk in etcd | 8.9 million keys, and a title's 1,111 don't fit one transaction |
| spare chunks younger than some age | a pause longer than the age loses data |
| a lock with a lease | a paused node wakes up and deletes after its lease has ended |
| a lock inside each node | right for disks, but not for a bucket that all nodes share |
| **a fence** | chosen |

A node records in etcd that it is sweeping, then reads the catalogue, deletes, and records that it has
ended. A publish does not count a sweeping node's copies, and its transaction fails if any such record
has changed since it counted. No clock is involved, and a node that dies in mid-sweep costs only its own
copies.

With a shared bucket there is no other copy, so at first such a node held up every publish until it was
started again, and every new placement if it was sweeping those. Letting another node clear its record
after a time is the lease again. Instead a bucket is swept in steps of 2,048 objects, and the record
names them (ec75615), so only a title that uses one of those waits. The race above passed twice on
SeaweedFS with steps of four.

The price: a sweep also deletes uploads that are not yet committed, and their publisher sends them
again. Purges are rare and explicit, so that was accepted. They turned out to be nightly: see [origin-sweep-in-steps.md](origin-sweep-in-steps.md).

## Delayed requests

A client that fails over leaves its request with the paused node, which may act on it after a later
version was acknowledged, and bring the old one back. So each change names the count of changes that it
expects. This was seen while designing the client, not in a run.

## What is assumed of etcd and S3

etcd's "API guarantees" page says that key-value calls are durable and strictly serializable, and that
watch events may be late without bound. So no read trusts the watch alone: it first reads one head key
linearizably, and waits for the mirror to reach that revision.

For S3 we need strong consistency after puts and deletes. Amazon's own page was not at hand; other
sources say that it has given this since December 2020. NetApp's documents show that StorageGRID's
default level does not, for updates. So docs/origin.md states it as a demand on the bucket.
