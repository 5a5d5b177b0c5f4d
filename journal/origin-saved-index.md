# A start that reads nothing first

## The problem

At 53 million chunks a node had 8.2 GB of heap and 18.5 GB resident. After a restart it was not ready for 133 s, and then
36 terms of leadership failed in 166 s. It read every pack's table into a map before it listened, and kept every manifest decoded.

The floor for a start is etcd's own, about 2 s, and the chunks' sizes for the planner: 4 bytes each, or 0.2 GB.

## The index

Only the last was built. The others were judged by arithmetic, or by reading their code.

| option | verdict |
| --- | --- |
| bbolt | Hashes are random, so each of a night's 8 million dirties its own page: 32 GB. And [a damaged page can hang it](origin-damage.md) |
| a compact map, saved whole | 10 bytes a chunk is 2 GB at four times the catalogue, in a format of our own |
| Pebble's table files without its database | Every failure would be a return value, but merging and caching would be ours |
| **Pebble, with no log** | chosen |

The earlier worry was a second structure that a crash leaves out of step. So the index gives only hints: 8 bytes of a hash, a pack and a slot.
Counting, holding and erasing each read the slot. A hint leads to a run of slots, so a title costs a lookup for each pack, and not for each chunk.
After a start, a survey compares each table with a fingerprint in the index, newest first. Until it ends, a miss is "not known yet", and never "lost".
Packs did not change, so there is nothing to migrate.

One rule meets every failure of the index: close it, open it again, and survey. It is made anew if it is damaged, and in memory if the disk is full.

**What failed.** I took it that Pebble's `Open` would return an error on a full disk. It retries a flush for ever instead, and six tests of full disks hung.
Now no call waits past the first failure. And a salvage that was refused changed the folder, by opening the index. It now keeps that in memory.

## The manifests

Decoding takes 3.7 ms for each track of 1,111 chunks. A bounded cache of manifests would add a film's five to most of the chunks that fill the city.
So each track is saved in its own encoding, which takes 0.09 ms and is checked by its ID. What the planner needs is saved beside them.
A node still hashes each manifest before it is `HEALED`, and drops the outline of one that is lost.

The figures are in [docs/performance/origin.md](../docs/performance/origin.md#the-real-catalogues-counts). The two changes were not measured apart.

## What `HEALED` reads

`HEALED` means that this disk alone, if started again now, gives every object that the catalogue names. When asked, a node first reads the table of every pack.
Damage to a chunk's own bytes is known once a read or the scrubber has met it. Unasked, a node lists its packs every 10 s, or less often if that takes over half a second.

In a large store the tables take longer than the question. The node then says `checking its packs`: ask again. A reading of over half a second
holds for a minute and twice its length, and only the 2,048 newest packs are read again for each answer. The metric `healed` accepts one of any age, and begins the next after 20 times its length,
so replace a node on the word of `roadside nodes`.

A node serves from its saved `index/` and `outlines/` at once. In the background it reads every pack's table and every manifest's bytes, and is not `HEALED` until then.
Until it has read the tables, it asks a peer for what the index lacks, such as the last titles before a crash, and calls nothing lost.

Neither folder is trusted. A copy is counted or deleted only on the word of its pack, and a saved track must match its ID. Either is made anew if it is absent or damaged,
as at the first start after an upgrade from 04da27c. A node can't lead until it has its outlines. With under 64 MiB of free disk, the index is made in memory.

## What is left

[The real counts](origin-year.md) and [buckets](origin-bucket-packs.md) came later.

- Packs are still one for each upload, so the real catalogue has about 3.8 million. The survey and `HEALED` follow that number.
- Every node keeps 6 bytes for each chunk in its outlines, or 10 where durations vary. Only the leader needs most of them.
