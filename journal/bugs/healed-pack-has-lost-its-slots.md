# HEALED was a memory

Found by an independent test of the origin, by a model.

## How it showed

A node said HEALED, the operator replaced the next one, and an acknowledged title was on no node:

- `healed-pack-has-lost-its-slots`: one zeroed sector cost 39 of 40 chunks.
- `unreadable-pack-is-never-healed`: a pack could not be opened, and nothing was logged.
- `rolled-back-titles-stay-healed`: `titles/` was put back under the running node.

## Cause

The node went by its index in memory. A read checked an object's bytes but not the slot by which the next start would find them, and of all the errors
of `open` only "no such file" counted as damage. Nothing looked at a pack that nobody read.

## Fix

A copy counts only if the next start would find it and give its bytes.

- Each read checks the slot, and every error but a lack of descriptors or memory is damage.
- A start finds every slot that a read finds: a bad sector costs only its own slots, and a pack that can't be opened only its own objects.
  Of two copies, it reads the one that it keeps.
- A node that is asked whether it is healed first reads the tables of its 2,048 newest packs. It lists all packs every 10 s, or less often in a store that takes over half a second to list.
- The keeper's list of whole titles holds only for one value of the store's count of losses, so it no longer matters who found the damage.
- After each scrub the catalogue is checked against the store, which finds an object that has left a bucket.

Reading every table at each question [came later](old-pack-is-not-checked-for-healed.md).

## Test

`TestANodeIsHealedOnlyIfARestartWouldFindEverything` and `TestAScrubFindsAnObjectThatHasLeftTheBucket` in internal/origin. In internal/blob, `TestOnceCheckedAStoreCountsWhatARestartWouldFind`,
`TestAStartFindsEverySlotThatAReadFinds` and `TestOfTwoCopiesAStartKeepsTheWholeOne`.

## Cost

One more read of 48 bytes for each chunk that is served. Up to 2,048 small reads for each `roadside nodes` and each reading of the metrics.
With `--s3`, each scrub also asks after every object. No format changes.
