# A salvage kept a damaged pack, and deleted the good one

Found by an independent fault test.

## How it showed

A pack was damaged, and a restore into the same bucket wrote a good one beside it. After a later salvage, one chunk was nowhere in the bucket. By reading, a chunk that `mend` had put loose was also left under a retired key.

## Cause

Moving a pack above the floor took the first key listed, which is the oldest, checked none of its bytes, and deleted all the others.

## Fix

A move takes each chunk from whichever key has it whole, or from its loose copy. It writes only a whole pack, and reads that back before it deletes. If a chunk is nowhere, every key stays, and the other chunks go loose.

Writing the best pack that could be had was rejected: nodes move the same pack at once, so one with a bad read could overwrite another's good pack.

## Cost

A moved pack or object is read once more, and a move holds up to three packs in memory. A pack with a lost chunk takes its room twice until it is mended.

## Test

`TestAPackMovesUpWithTheGoodChunksOfAllItsKeys` and `TestAPackWithALostChunkStaysUntilThatIsMended` in internal/keep/origin.
