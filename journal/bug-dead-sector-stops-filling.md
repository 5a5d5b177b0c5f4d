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

## What is left

The stamp and the index have fixed places. A dead sector under the stamp still fails every commit: `TestKnownIssueADeadSectorUnderTheStampStopsFilling`.
