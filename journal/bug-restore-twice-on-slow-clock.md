# A second restore on a slow clock made placements that no device took

Found by an independent test of backup and restore, by a model.

## How it showed

`restore-twice-on-slow-clock`: the second restore got a lower era than the first, and the access point never switched.

## Cause

Only the clock knew of the first restore.

## Fix

A restore notes its era in the backup, and the next is above that and above every kept snapshot. A clock that is behind the snapshot's file is refused.

## Test

`TestARestoreIsLaterThanTheLastOrNamesTheClock` in internal/origin.

## Cost

A file `restored` in the backup. A read-only backup or another copy has no such note, so there a clock between the backup and the first restore still passes.
