# The file `committed` was never saved again

Found by an independent test of the origin's fixes, by a model.

## How it showed

After 40 publishes and 20 purges, `committed` was empty, and 60 unsynced notes stayed in `committed.new/`. Each turn of the healer read them all.

The file also says in which era a node has served. So in a cluster that had ever been restored, a node with a damaged `revocations` stayed stopped at any start, and not only at its first.

## Cause

[The folder of notes](fork-sweeps-a-title-seen-just-before-a-kill.md) has the name of the temporary file through which `committed` was written. A failed save is no error, since a full disk must still be swept.

## Fix

It is written through `committed.saving`. To rename the folder would have left existing ones in the way.

## Cost

The file is rewritten in each turn that follows a change, as was meant. After a restore, a node that finds both files damaged still waits, and says why.

## Test

`TestANodeSavesItsNotesOfVersionsInOneFile` and `TestANodeThatHasServedSinceARestoreReplacesDamagedRevocations` in internal/keep/origin. Both failed before.
