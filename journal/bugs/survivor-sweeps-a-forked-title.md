# The node that had a title swept it after a stale majority had lost it

Found by a review of the journal.

## How it showed

A machine that is [put back with its memory](../origin-rollback.md#snapshots-with-memory) can form a majority that lacks an acknowledged title. The third node rejoined, and its next sweep deleted the only copy.

## Cause

A sweep took every version that the catalogue lacked for purged.

## Fix

Each node keeps the versions that it has seen in the file `committed`. Within an era, a purge leaves the title's number at least as high and the version's row gone. If the number is lower, or the row has another manifest, the history has forked. The node then sweeps nothing until it has committed that version as a withdrawn title with a name of its own, which the status names until it is purged.

| option | verdict |
| --- | --- |
| Commit it under its own name | It could undo a later withdrawal or embargo |
| Take any unnamed manifest on the disk for one | Every failed commit leaves such a manifest |
| Read `etcd.replaced/` | That may be damaged, and the next rejoin overwrites it |
| Hold the chunks on this node alone | One copy, in no backup, with no command to end it, and no help in a bucket |
| **A withdrawn title** | It is healed, backed up and purged as any other, and never plays |

The fork itself can't be prevented. Its other changes are still lost, and so is a title whose chunks the majority sweeps from a bucket before the node returns, or whose number it has given again and purged.

## Cost

A synced file of about 70 bytes a version, rewritten off the publish's path when versions change.

## Test

`TestATitleThatAForkHasLostIsSetAside` in internal/keep/origin. It puts every node's metadata back, since no real machine was snapshotted.
