# `mend` succeeded on a folder that is no backup

Found by an independent test of the operator's tools.

## How it showed

`roadside mend /nonexistent` exited 0, so a wrong path or an unmounted disk passed for a backup with nothing to give.

## Cause

A missing folder was read as an empty store, and the origin had no loss that would have shown it.

## Fix

A folder with neither `titles/` nor `blobs/` is refused. No snapshot is asked for, since a first backup that was cut short may have the bytes.

## Cost

None.

## Test

`TestAFolderThatIsNoBackupMendsNothing` in internal/keep/backup.
