# A purge failed a running backup

Found by an independent test of backup and restore, by a model.

## How it showed

`purge-fails-a-running-backup`: the backup ended with a bare hash, and wrote no snapshot.

## Cause

Any object that was gone ended the run.

## Fix

The run goes on. If something was lacking that a newer snapshot no longer names, it takes that one. Otherwise it saves the rest, names the titles, and fails.

## Test

`TestABackupOutlastsAPurge` in internal/origin.

## Cost

A second pass over the folder after such a purge.
