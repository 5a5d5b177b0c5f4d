# One dead sector stopped a site's filling

Found by an independent fault test. With one sector that took no write, a site stored 0 of 60 new chunks in 100 s, and downloaded 107 MB for 12.

## Cause

A failed sync drops its whole batch, and gave the blocks back. Free blocks are used first, so each later batch had the same sector.

## Fix

The blocks of a failed write or batch are set aside. After a commit that works, up to 16 runs of them are written and synced by themselves. One that passes is free. One that fails is halved, and tried again after 64 commits, then 128, and so on. A full or read-only disk blames no block.

Retiring the blocks untried was rejected: a sync doesn't say where it failed, so each passing fault would cost a batch's room until a restart.

## Cost

Blocks that are aside count against the quota. A trial that fails also drops the chunks that are arriving. The list is in memory, so a restart costs one more batch.

## Test

`TestDeadSectorsCostOnlyTheRoomAroundThem` in internal/offer/store.

## The stamp and the index

Those have fixed places, so a dead sector under either still failed every commit.

- **The stamp** is left out after a sync of chunks has failed, and tried by itself like any suspect. A start meanwhile finds it old, and verifies every copy. Giving it a new place was rejected: the index would have to name that, in a record which the last release takes for damage.
- **A file of the index** in which two snapshots in a row have failed is replaced by a new one. The old one stays as `index.N.dead`, or the file system would hand its blocks out again. The new one is filled and synced before any name changes, so a disk that is full, or fails everywhere, changes nothing. A start does the same for a sector that can be neither read nor rewritten.

While the stamp rests, an index that is put back to the stamp's last commit is found out only by the sample and the scrub.

Tests: `TestADeadSectorUnderTheStampOrTheIndexStopsNoFilling`, `TestAnIndexGrowsPastADeadSector`, `TestAnIndexIsMendedThoughItsSectorTakesNoWrite` and `TestAFailureOrPowerCutAtEveryStepOfReplacingAnIndexFile`.
