# No backup could be made with 60,000 tablets

Found by an independent test of backup and restore, by a model.

## How it showed

`backup-fails-at-the-citys-size`: the snapshot took 11 s, and the command gave each node 4.

## Cause

etcd counts all the keys of a range for each page, so the time grew with the square of the records. The client limited the whole time.

## Fix

The keys are listed once, and each page is a closed range. The client waits a minute for the first sign of progress, and the node gives one after each page.

## Test

`TestABackupWaitsForASlowSnapshot` in internal/origin.

## Cost

The list of all keys is in memory at once.
