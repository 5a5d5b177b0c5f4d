# A disk's passing fault was taken for lasting damage

Found by an independent test of the fixes to the origin's disks, by a model.

## How it showed

- `restore-calls-a-stalled-backup-damaged`: a backup's volume stalled for 13 s, and `restore` made an origin without the titles that it was reading.
- `purged-chunks-return-from-a-skipped-pack`: a pack that one start could not open missed a purge, and brought the chunks back at the next.
- `passing-read-error-leaves-all-titles-missing`: after 12 s of read errors, a lone origin called its titles missing until the next scrub.
- `hung-titles-keep-a-node-from-stopping`: the new listing of packs hung with the disk, and the node's stop waited for it.

No release has these.

## Cause

The fix that made HEALED true takes every failure of a disk for damage, so that healing begins. Those who act on damage for good went by the same error, and nothing looked again.

## Fix

A hung or forbidden read is not `blob.Lost`, so a restore fails and can be run again. A sweep that has missed a pack is not noted on the disk. Healing reads a node's own copy before it asks the peers. A stop leaves the listing behind.

## Test

`TestAHungReadIsDamageAndASlowOneIsNot` in internal/blob, and `TestAPurgeReachesAPackThatOneStartCouldNotRead` and `TestALoneNodeIsHealedOnceItsPacksCanBeReadAgain` in internal/origin. The stop has only the finder's script, which needs a file system that can be hung.

## Cost

Each attempt at healing reads a damaged copy once more. A node with a pack that it can't read sweeps at every start.
