# A publish during read errors erased another title

Found by an independent fault test.

## How it showed

After a purge and two kills, a lone node published the purged title again while one pack gave EIO for 2 s. It zeroed the slots of six chunks of an untouched title.

## Cause

The index is not synced, so purged hints outlived the kills, and led into a pack that had got the same number. A slot that could not be read was taken for a damaged copy of what the hint named.

## Fix

A put gives up a copy only if it has read that object's hash in the slot. A slot that can't be read is never overwritten, and a file is removed only after its table has been read and has nothing else. Stale hints are then harmless, so older folders need no migration.

## Cost

A slot on a dead sector is never freed. Each sweep deletes the rest, and `roadside nodes` names the file until it is moved away or the disk replaced. At first only the leader's was named, as an independent test found: see `TestEachNodeNamesThePackThatItsSweepCannotRead`. A new purge no longer waits out the delay after such a failure. `BenchmarkPut` is the same within its noise: 63 to 75 ms before, and 66 to 76 ms after.

## Test

`TestAPutErasesNoSlotOnTheWordOfAStaleHint`, `TestASweepWaitsForASlotThatItCannotRead` and `TestASweepRemovesNoFileThatHasMoreThanItKnowsOf` in internal/keep/blob.
