# A restore succeeded with keys from before a rotation

Found by an independent test of the operator's tools, by a model.

## How it showed

`restore` copied the whole backup and exited 0. The node then refused to start with those keys.

## Cause

It compared only the first root, which no rotation changes.

## Fix

It first makes a node's own check against the steps in the snapshot. As there, keys that are one step behind will do, since they may be all that is left.

## Test

`TestRestoreRefusesKeysFromBeforeARotationThatTheBackupHasSeen` in internal/keep/origin.

## Cost

None. It can't know of a rotation after the backup.
