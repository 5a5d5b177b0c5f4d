# A republish could never succeed on a slow disk

Found by a review of the journal.

## How it showed

A disk of under 50 MB/s could not check 256 chunks within the 15 s of one count.

## Cause

One request read them all.

## Fix

The index is asked first, and what it has is read 16 chunks at a time, which needs 3.2 MB/s. Small requests alone would have cost a new title sixteen times the round trips.

## Cost

Sixteen more round trips for each 256 chunks that are already there. `BenchmarkPublish` of new titles is the same within its noise: 186 and 237 MB/s before, and 251 and 228 after.

## Test

`TestASlowDiskChecksATitleThatIsPublishedAgain` in internal/keep/origin/replica.
