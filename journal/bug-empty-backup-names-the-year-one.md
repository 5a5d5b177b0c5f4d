# A restore of an empty backup named the year 1

Found in use of the operator's tools.

## How it showed

`restore` said that every change "since 0001-01-01T00:00:00Z" was undone.

## Cause

That time is the backup's last change, and this one had none.

## Fix

The line is left out, since such a backup brings back no title and no date. It costs nothing.

## Test

`TestARestoreOfAnEmptyBackupNamesNoDate`, which failed before.
