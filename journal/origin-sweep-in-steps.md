# A purge that holds up nobody

## The problem

The first night's purge of 1,500 titles refused reads for 15 s, and publishes for 4.5 minutes. One lock was held for 8 million deletions,
and each node fenced its whole disk meanwhile, all at once. A sweep also deleted the uploads of every publish under way.

## The fence

Only the last was built.

| option | verdict |
| --- | --- |
| nodes take turns | With one node down, publishing still stops |
| short fences of the whole disk | Each makes every commit under way count again, so a long title might never get through |
| name each step's hashes in etcd, as for a bucket | 34 bytes for each of 8 million chunks on three nodes is 850 MB of etcd's history |
| **stop counting the copies locally, then void earlier counts** | chosen |

A disk is counted only by its own node, so that can refuse to count a step's copies with no word to anybody. What is left is a publish that counted them earlier.
The record that a node writes at its start already deals with that, and 04da27c obeys it. Each pack notes when it was last counted, so a step
needs no write at all if that was before the last such record. A night needs about one.

## What is garbage

Counts of references in the index would make it evidence for a deletion. Marking from every manifest follows the catalogue, and not the change.
So each title has a hold in memory: the spans of slots in which the node has read its hashes. Garbage is what no hold covers.

A hold goes by place, so a mended copy would look like garbage. A hold that loses a copy is therefore stale, and nothing is erased until it has been taken anew.
What a hold lacks is spared by its hash. The same staleness has only the damaged title checked again.

## Uploads

An upload that no title has named may be abandoned, a purged title's late copy, or about to be committed. Remembering the purged hashes would miss
a title that was purged before this node saw it. So the node waits until uploads pause, or an hour. A wrong guess there costs only a resend.

At first a pack stopped counting as an upload once any of it was held. The benchmark sends many titles in one batch, and lost the later ones. Now all of it must be held.

## Tests that changed

| test | change |
| --- | --- |
| the set-up in `damage_test.go` | It waited for a second write of each sweep's record, which was its end. A disk now writes only the end |
| `TestABackupOutlastsAPurgeOfWhatNoNodeCanSayIsGone` | Its node now also gives nothing in a batch, so the backup still meets the same 503 |
| `blob`'s `passing_test.go`, `pack_test.go` and `hang_test.go`, `catalogue`'s `audit_test.go`, `manifests_test.go` | The same checks, through the new internal names. The last has moved to `outline` |
| `replica`'s set-ups; the fleet's table of routes | They close their disks; it has the new route |
| `BenchmarkSearch` | Removed with the search that it timed |

## When a node deletes

Nodes delete in the background after a purge, in steps of about 8,192 chunks, and no read or publish waits for a disk's. From an era's first purge on, a node with no bucket does so again at each start.
That also deletes the uncommitted uploads from before it. A node waits with those until no upload has come for 5 s, or they are an hour old, but not on a disk after a restart, nor in a bucket once a later title is purged.

## What is left

A bucket's sweep still lists everything, which [packs](origin-bucket-packs.md) have made a few hundred requests.
