# A commit rested on disks that had been replaced since it counted them

Suspected by an independent test of the origin, and reproduced in a test, both by models.

## How it showed

A commit was held between its count of copies and its write. The two other nodes were replaced in turn, each once it said HEALED. The title was then acknowledged with its chunks on one disk.
The same happened with no replacement, when running nodes lost the upload's pack.

## Cause

The catalogue does not name a title's chunks before the commit, so a node that had lost them lacked nothing. The commit's fence stopped only sweeps.

## Fix

A node writes a record that breaks every fence: when it starts, and before it says HEALED after any loss of a copy. A commit either came before that, and is among what the node must hold, or counts again.
Placements and examined manifests have the same fence.

Comparing etcd's member IDs was not built. It would miss a lost pack, a rolled-back `titles/` and an outside etcd, and a transaction can't compare them.

## Test

`TestACommitDoesNotRestOnDisksThatWereReplacedSinceItsCount` and `TestACommitDoesNotRestOnPacksThatWereLostSinceItsCount` in internal/origin.

## Cost

Two writes at each start, and one for a question that follows a loss. A commit that is under way then counts again. The record lies among the sweepers', so it also stops the commits of ad3c5b3. A node of that release writes none.
