# A passing fault of writes used up a site's room

Found by an independent test of the fixes for disks, by a model.

## How it showed

Writes gave EIO for a while, and then worked. The site took 50 s to fill, where c202f09c took 4 to 7. Its cache of blobs refused a large manifest until a restart.

## Cause

The new setting aside of blocks took fresh ones at each retry, until the quota was gone. Only commits freed them, 16 runs at a time, and the blobs' store is never committed.

## Fix

Blocks whose own write has failed count against no quota, and are used last. Those of a failed sync still wait for their trial, since one dead sector among them would fail every batch.

## Cost

On a full disk, a chunk may meet the same dead sector again before the next commit.

## Test

`TestWritesThatFailForAWhileLeaveAllTheRoom` in internal/offer/store, which failed before.
