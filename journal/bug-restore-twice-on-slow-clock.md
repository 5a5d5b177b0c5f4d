# A second restore on a slow clock made placements that no device took

Found by an independent test of backup and restore, by a model.

## How it showed

`restore-twice-on-slow-clock`: the second restore got a lower era than the first, and the access point never switched.

## Cause

Only the clock knew of the first restore.

## Fix

A restore notes its era in the backup, and the next is above that and above every kept snapshot. A clock that is behind the snapshot's file is refused.

A read-only backup or another copy has no such note. So each restore and salvage also notes its era beside the keys, which they all need.

## Test

`TestARestoreIsLaterThanTheLastOrNamesTheClock` and `TestEveryNewEraIsLaterThanTheLastThatWasBegunWithTheSameKeys` in internal/origin.

## Cost

A file `restored` in the backup, and `origin.pem.era` beside the keys.

## What is left

With other copies of both, nothing that `restore` can read knows of the first, so a clock between the backup and the first restore still passes. Only devices know. To raise the era on their word was not tried: one access point could then use up all eras, so it would need a signed proof in the protocol.
