# --keep deleted what a restore was reading

Found by an independent fault test, by a model.

## How it showed

A nightly `backup --keep 1` ran during a trial restore, which then called a sound backup damaged.

## Cause

Readers took no lock.

## Fix

A restore or a mend shares a lock that a prune needs alone. The backup then saves its snapshot, drops nothing, and says so. If it waited, one paused restore would stop all later backups.

## Test

`TestNothingIsPrunedUnderARestore`.

## Cost

The empty file `blobs/readers` in a backup. A reader that can't lock it goes on without.
