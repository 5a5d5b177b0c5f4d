# `restore` refused a read-only backup

Found by an independent test of backup and restore, by a model.

## How it showed

`restore-refuses-read-only-backup`: it failed to open the lock file.

## Cause

It opened the folder as `backup` does.

## Fix

It reads the stores without a lock, and changes nothing in them.

## Test

`TestARestoreNeedsToWriteNothingInTheBackup` in internal/origin.

## Cost

None.
