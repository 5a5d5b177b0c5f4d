# A read error that passed had good copies deleted

Found by a reading of the code, and reproduced in tests, both by models.

## How it showed

- A start could not read one sector of a pack's table. Once the pack's other objects were deleted, the file went, with the 86 that the sector names. Meanwhile the node called those lost.
- A start found two copies, and could not read the later. It erased that one, and kept the earlier unread, which was damaged.

## Cause

The index was taken for all that the disk has, and a failed read for proof of damage.

## Fix

Of two copies, one is erased only if the other has just been read whole. A pack that may hold a good copy which is not indexed is never removed, and is left to the next start.

## Test

`TestADeletionSparesTheSlotsThatAStartCouldNotRead` and `TestAStartErasesNoCopyInFavourOfOneThatItHasNotRead` in internal/blob.

## Cost

A pack with a lasting bad sector in its table stays, though the space of its deleted objects is freed. That node sweeps at each start and confirms no blob as lost, as with a pack that can't be opened.
