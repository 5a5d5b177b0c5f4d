# A second restore on a slow clock made placements that no device took

Found by an independent test of backup and restore, by a model.

## How it showed

`restore-twice-on-slow-clock`: the second restore got a lower era than the first, and the access point never switched.

## Cause

Only the clock knew of the first restore.

## Fix

A restore notes its era in the backup, and the next is above that and above every kept snapshot. A clock that is behind the snapshot's file is refused.

A read-only backup or another copy has no such note. So each restore and salvage also notes its era beside the keys, which they all need, and in the bucket, if there is one.

## Test

`TestARestoreIsLaterThanTheLastOrNamesTheClock`, `TestEveryNewEraIsLaterThanTheLastThatWasBegunWithTheSameKeys` and `TestASecondRestoreIntoABucketIsLaterThanTheFirst` in internal/origin, and `TestAnOriginWhoseEraIsTooLowNamesARemedyThatWorks` in internal/fleet.

## Cost

A file `restored` in the backup, `origin.pem.era` beside the keys, and `v1/era` in a bucket.

## What is left

With other copies of both and other stores, a clock between the backup and the first restore still passes. No rule can mend that. Take two restores of one backup that share no file: A, whose clock shows the earlier time, and B. The devices have followed B, and now reach A.

- B came first, on a fast clock, and is lost. A should take the fleet.
- A came first, as a trial or an origin that was given up for lost, and B has replaced it. A must not take the fleet, or it undoes all that B has published and withdrawn.

In both, `restore` reads the same bytes and the same clock at A, and the devices tell A the same, signed or not. So to raise the era on their word would mend the first case by breaking the second, which is what eras are for. Only the operator knows which it is.

That rule was tried on real processes, by a script that restored A again with the era that its device named. In the second case A took the fleet, a film that B had withdrawn was live again, and the device then refused B.

The status therefore names the devices' era, and the `--era` by which the operator puts this origin above it. That was at first a number to write into `origin.pem.era`. The flag is only a floor, so it can't lower an era, and one near the end of the 32 bits is refused. Until then devices serve what they have. `TestKnownIssueACopyOfABackupRestoresToALowerEra` shows it.
