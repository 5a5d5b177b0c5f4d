# A restore dropped lost chunks that sites held under a later version

Found by an independent test of [the fix for lost chunks](restore-drops-the-last-copies-of-a-lost-chunk.md) on real processes, by a model.

## How it showed

A title was backed up, and then published again with its last chunk corrected. Ten of its unchanged chunks were damaged in the backup. The sites had those very bytes. The restored origin fetched none, and the sites deleted them at the switch.

## Cause

Losses went by track and index. The sites had the chunks under the later version's track, which the restored catalogue lacks.

## First fix

The list of losses gives each chunk's size and hash too. `Holder.collect` passes over a **twin**, which has a lost chunk's index and hash. The store then links the lost chunk to the twin's blocks, which takes no room,
and it is reported and fetched like any other kept copy. Both go when the origin has it, or its title is purged.

| option | why not |
| --- | --- |
| Link, and then delete the twin | A link that fails, or is not synced, would lose the bytes. Keeping the twin needs no order between the two |
| Sites look the hashes up at the origin | Deleting, and so filling, would wait for the backhaul |
| Keep all chunks of unknown tracks while anything is lost | One chunk that is nowhere would hold all that room for good |

On real processes, with four sites, the origin got back none of the 10 before, and gets all now.

## Cost

About 50 bytes for each lost chunk, up to 200 kB, in each order that has news of the losses and in a site's saved state. While anything is lost, each deletion looks up a hash in memory. With nothing lost there is no cost.
This has not been run on a large city.

## What it left

- Bytes that the later version has at another index are deleted. The store finds a twin only by its index.
- An order describes 4,096 chunks at most, and none of a track that the origin has failed to check. Twins of the others are deleted.
- A site of c202f09c knows nothing of twins, and is asked only under the lost chunk's own track.
- A link that fails for a read error is tried again only after the site's next order or start. The twin stays meanwhile.

## What a test of this fix found

- With 1,500 lost chunks, the hashes did not fit a site whose file system was full. It saved no order, and kept a purged title. After a failed save, a site then saved without them. After a restart it could delete its twins before it was told again.
- Each version of a title took a hash of its own, so with three versions 634 of 2,000 lost chunks went undescribed. Those with one index and hash now share one (`TestAChunkThatManyVersionsHaveTakesOnePrint`).

Both tests failed before.

## Second fix

Each of those limits came from matching by position, and from saving the list. [The inventory](../inventory.md) does neither, and the site's code for twins and their links is gone.
`TestARestoreMendsLostChunksFromALaterVersion` and `TestARestoreMendsLostChunksThatALaterVersionHasMoved` in internal/rollout/fleet have the whole path.
