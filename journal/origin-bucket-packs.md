# Packs in a bucket

## The problem

A node asked after every chunk at each start: 53 million requests, or nine hours. A listing has 1,000 keys to a page, so with the manifests
it can't get under one request for each 1,000 chunks. And each night's purge sent eight million deletes from every node.

The bucket is the only copy, and its fences took six bugs to get right. So the aim was packs that need no new fence.

## Options

Only the last was built. The others were judged by argument.

| option | verdict |
| --- | --- |
| a pack for each upload, as on a disk | An upload is 5 to 14 chunks, so there would be 4 million packs. A node on an empty folder would read every table |
| the same, with index objects that merge the tables | A second structure in the bucket, with its own late deletes. Chunks that titles share would need packs rewritten |
| a track in one multipart upload | Parts must have 5 MB, 04da27c's publishers name no track, and an abandoned one is garbage that no listing of keys shows |
| the packs' places in etcd | A salvage from older metadata would lose the way to titles that it names |
| **upload loose, and pack afterwards, under names that follow from the manifest** | chosen |

A pack's name is a hash of its chunks' hashes and sizes. So there is no table and no record of progress, versions that share a track share its packs,
and an earlier release's bucket is just one that has more left to pack. A name has the form of a hash, so steps, generations and the floor apply to it unchanged.

The price is that each byte is written twice, and read twice: 230 MB/s each way over a day for the real night's 10 TB. The three scrubbers read 580 MB/s.

## The rules

- A version holds a chunk if that is loose, or in a pack of the version's own tracks. A commit copies out what only another's pack has. So a pack is garbage when no manifest names it, and [its shared chunks have been read elsewhere](origin-deleting.md).
- A commit is fenced off the deletion of its packs' names, whether or not they exist yet.
- A loose chunk is garbage once its right bytes have been read from the pack of every version that names it, and those packs are still there behind the step's fence.
  So a chunk that mends a damaged pack stays loose, though the node that sweeps never saw the damage.

**A hole found by argument.** Whoever relieves a sweep must retire all that the sweep may delete, so garbage must stay garbage while the fence is up. A chunk
that is garbage because of its pack stops being so if that pack goes. That happens when its title is purged during the relief, and the mirror is a moment behind.
So a node that finds a pack lacking catches up with etcd before it spares anything. A chunk that the bucket damages between a node's failure and its relief [is moved to a new key](bugs/relief-leaves-a-needed-chunk-to-a-late-delete.md).

## Finding a chunk by its hash

Backups and publishers name no track. Searching the outlines' two-byte marks would take 0.1 s for each hash. So the disk's index is used again,
with a track in place of a pack. It is made from the manifests, and each hint is checked against its track. A viewer's title is entered first, and a publish waits 2 s at most.

## Uploads

A sweep of a bucket deleted every uncommitted upload, so a night's purges would have kept its publishes from ending. It now spares them as a disk does, by the times in the listing.

## What the first runs under load found

- On an empty folder, three parts of a node each read the same manifest. An outline is now loaded once.
- A pack that had lost its end gave an error, where it should count as damaged. The status 416 now says so, whatever the body.

- A sweep that had spared uploads waited 20 times its listing's time. On a slow bucket, `s3-purge-starves-publish` then saw no deletes for a minute. It now waits that time once.
- A test of mine opened the bucket again while a stopped node's delete of a manifest could still be on its way. Its node now comes back by another door.

Six faults were planted together: no packs in the commit's fence, no reading back, no copying out, no wait for all nodes, no sparing of uploads, and no early record of the keys. Each one's test failed.

On SeaweedFS, with nodes upgraded from 04da27c under load, 16 titles of 3,000 chunks were acknowledged and none lost. A start made 28 requests. The script's first run never ended:
a node that started just as the gateway was killed had exited, as it should, and nothing packs without it. The script now starts such a node again, as its unit would.

## A bucket's keys and timings

| | the origin relies on | limits |
| --- | --- | --- |
| `--s3` | a bucket that exists, may be listed (`s3:ListBucket`), keeps what it has acknowledged, and shows each put and delete at once to reads and listings | Keys are read at the start, so restart a node before temporary ones expire. All nodes share one copy, so there is nothing to heal from. A purge frees nothing in a versioned bucket. Each node lists the bucket and reads each manifest when it starts, and scrubs the bucket: lower `--scrub-rate` where reads cost money. A purge holds up only titles that use one of the 2,048 objects of a step. If its node fails, another ends the step within seconds. A delete that got no clear answer may be carried out at any time, so that key is never used again. The records of such keys, in `v1/titles-retired/` and `v1/blobs-retired/`, must stay |

**Chunks move into packs.** Each is uploaded to a key of its own in `v1/titles/`. About 10 s after a commit, one node copies each track of 16 chunks or more into packs of up to 256 MiB in `v1/titles-packs/`,
reads those back, and deletes the loose chunks. A pack is its chunks' bytes in order, and its name follows from the manifest. So each byte is written twice, and each node has at most 1% of the catalogue and one pack there twice.
An earlier release's bucket is packed in the same way. That waits until every node in `--peers` is up and upgraded, since 04da27c can't read packs.

All nodes must have the same bucket, or the same number of peers with disks. One that doesn't never serves.

**A bucket is one cluster's.** `v1/owner` names it, and `v1/reached` has its addresses and, up to 2 s late, the count of its catalogue's changes. A node exits if the bucket is another's, or has seen a later catalogue than the node's.
No cluster is founded beside objects. Each node reads both every 2 s, and writes the second at least every 30 s. While that fails, `/readyz`, `roadside nodes` and the status say so, and a node that has the bucket leads.
A bucket that only refuses writes, as at its quota, is still read and purged. The status also says if purges keep failing. A slow bucket slows a publish, and one that throttles deletes slows a purge. Only a call that is silent for a minute fails. An object that stalls for 2 s in mid-body, or breaks off, is asked for again.

**A restore or a salvage into a used bucket moves every object to a new key**, out of the reach of the earlier era's deletes. So does a damaged record of retired keys.
`restore` does that before it ends. Otherwise the nodes do it while they serve, and are not healed until then. An earlier release can't read such a bucket.

**Empty folders don't serve a used etcd by themselves.** Without a bucket, a node on an empty folder waits until another is ready, or is held back only by etcd's quota. If all folders are lost, salvage or restore.

## What is left

- After a restore or a salvage into a used bucket, each node moves one pack at a time through its memory. A copy within the bucket would be far quicker.
- The scrubber still makes one request for each chunk.
