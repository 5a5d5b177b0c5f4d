# The origin's store

## The problem

The city has 8.9 million chunks of 3 MB, and a drill publishes 120,000 of 12 kB in its set-up. Each
must be synced on a majority before its title is acknowledged.

## One file for each object, or one for each batch

Both were built. The loser is `BenchmarkPutLoose` in 8dc5090: it syncs 32 files at once, and the folder
once a batch. MB/s on a quiet 32-core machine, three runs, hashing included:

| chunks | a file each | packs |
| --- | --- | --- |
| 12 kB | 74, 99, 107 | 1,268, 1,460, 1,520 |
| 3 MB | 1,421, 1,521, 1,600 | 1,579, 1,708, 1,709 |

Packs won: 13 to 20 times for small chunks, which audio tracks have too. Their price is an index in
memory, which with the decoded tracks is 2.1 GB for the city, and 8 s to rebuild at each start. An index
on disk would save that, but would be a second structure for a crash to leave out of step. It came [later](origin-saved-index.md).

Each slot in a pack has its own checksum, and a bad slot is an empty one. So deleting is one small
overwrite and a punched hole, which works on a full disk. Rewriting the pack would not.

## Checking before sending

A chunk is hashed before its first byte is sent. Holding it in memory meanwhile would take 3 MB for each
of tens of thousands of slow links. So it is read twice through one 128 kB buffer, and a CRC of each block
ties the second reading to the first. That serves about 70% of what nginx does on a core.

Remembering the CRCs, to skip the hash next time, would save a third. It was not built: the origin gets
the long tail that the roadside lacks, so a benchmark of a few hot chunks would flatter it.

## The listing

Listing 8,000 titles took 89, 90 and 126 ms at p99, against a target of 100. Keeping the encoded answer
until a title changes (69738b8) gave 61, 67 and 75 ms, in alternate runs.

## A late delete in a bucket

The fence kept publishes off an object while a node was deleting it, but was lifted when the node gave up or restarted. The bucket might still carry that delete
out. The S3 library's own retries did the same: the first attempt could arrive after the second had succeeded.

| option | why not, or why |
| --- | --- |
| Wait before lifting the fence | No time bounds a request that is on its way |
| A conditional delete | The same bytes get the same ETag |
| Delete by version | Needs a versioned bucket |
| A fresh key for every put | Every read would need a listing, or an index of 8.9 million keys |
| **Retire only the keys in doubt** | One more listing, usually empty, for each batch that is put or counted, and for a read that finds nothing |

The fence already records what a node is about to delete, so a node that restarts knows which keys to retire.

## The fault runs in full

| fault | result | command |
| --- | --- | --- |
| the leader is killed or paused, 12 times | another leads after 2.8 to 3.1 s ([with 12,000 agents](../docs/performance/control-plane.md)) | `bench/origin.sh` |
| all nodes lose power for 3 s, 6 times | publishing goes on 4.0 to 4.8 s after the cut | `bench/origin-pause.sh` |
| one node is down, and another restarts | an outage of 1.3 to 2.6 s, or 4.4 to 5.4 s if the first is silent | `bench/origin-restart.sh` |
| 9 power cuts in mid-publish that drop unsynced writes, with 3 disks destroyed and 3 rolled back | 187 titles acknowledged, none lost. Without the sync of packs, the first round loses chunks | `bench/origin-power.sh` |
| 180 random kills, pauses, wipes and rollbacks, on three and five nodes | 50,173 versions acknowledged, all on every disk; no stale lookup | `go test ./internal/keep/origin -run Processes -faults 30 -seed N -nodes 3` |
| on separate machines, 6 power cuts to all, and then two nodes destroyed in turn | 6,518 titles acknowledged, none lost | `roadside publish`, checked by `roadside backup` |

## When a title is acknowledged

A title is acknowledged when its chunks and manifest are synced on a majority of nodes and its
entry is committed. If a node has started or been healed since the copies were counted, they are counted again. The other nodes then heal. Until they have, they fetch from a peer what they are
asked for. A chunk that the origin already has is read and checked on each node before the publisher is
told to leave it out, so publishing a title again mends it.
