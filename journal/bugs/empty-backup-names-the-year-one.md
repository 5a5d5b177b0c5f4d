# A restore of an empty backup named the year 1

Found in use of the operator's tools.

## How it showed

`restore` said that every change "since 0001-01-01T00:00:00Z" was undone.

## Cause

That time is the backup's last change, and this one had none.

## Fix

The line is left out, since such a backup brings back no title and no date. It costs nothing.

## Test

`TestASnapshotWithNoChangePutsNoDateAtRisk` and `TestARestoreOfAnEmptyBackupNamesNoFalseDate`.

The second failed before the fix. It once forbade any date, and so failed on a busy machine: a node logs that it has put the operator's credential on record, and if that comes before the snapshot, the snapshot has a true last change. The first now holds a snapshot with no entry to the same rule.
