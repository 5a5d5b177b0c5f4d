# A purge that met a read-only disk was forgotten

Found by an independent test of the origin, by a model.

## How it showed

`purge-on-read-only-disk-is-forgotten`: one node's `titles/` was read-only for 6 s during a purge. After its next start, all three nodes served the purged chunks.

## Cause

`Delete` takes objects out of the index, and then erases them. If that failed, the next sweep found no garbage in the index, and was recorded as done. A start indexed the packs again.
A replaced copy that could not be erased would have outlived its object's purge in the same way.

## Fix

A copy that leaves the index stays in a backlog until it is erased. Each `Delete` tries those again, and fails while one of a deleted object is left. So the sweep stays due, across a restart too, and the status names the cause.
The copies are not put back in the index, since they would then be served.

## Test

`TestDeleteFailsUntilEveryCopyIsOffTheDisk` in internal/blob.

## Cost

A sweep holds a second map of what it deletes. A node that had already recorded such a sweep deletes the bytes at the first purge after its next start.
