# A pack that a new index could not read was called lost

Found by an independent fault test, on a lone node whose index took 8 s to open, and whose pack then hung for 12 s.

## How it showed

On a disk that was sound again, the node gave 404 for every chunk of that pack until a restart. A backup left them out, and said to publish the film again. Nothing was erased.

## Cause

A new index is filled from the tables of the packs in the inventory, and that reading dropped its errors. So the pack got no hints, the survey ended, and absence counted as certain. This could always follow the failure of an index. Since [an index in memory stands in for a slow one](start-waits-for-a-hung-index.md), a slow start was enough.

## Fix

Each pack of the inventory either has all its hints in the index, or is noted as skipped. While one is, a miss carries its error, as for a pack that the start could not read. Each listing of the packs, about every 10 s, tries it again.

Two other ways were weighed, and not built. To keep the stand-in until the next start would leave the same bug after a failed index, and a large index in memory. To end no survey until every pack has been read would let one dead sector stop all healing.

A bucket's index has no such flaw: it counts as caught up only once every version is entered, and a miss until then is 503. With its outlines and the bucket hanging across the change of index, a node gave no 404, and served again afterwards.

## Cost

One read of each such table at each listing, until it succeeds or the pack is gone. A miss looks at one more map.

## Tests

`TestAPackThatHangsForANewIndexIsNotLostAndIsReadLater` and `TestSlotsThatFailForANewIndexAreSparedAndReadLater` in internal/keep/blob. Both failed before.
