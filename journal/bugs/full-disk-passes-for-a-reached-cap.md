# A full disk passed for a reached cap

Found by an independent fault test on the real programs, by a model.

## How it showed

With 20 MB of 5 GB spent, another program filled the disk. Films were refused for 10 s, with the cause `cap`.

## Cause

The count's write did not give up a chunk, as the spool's other small files do, and was tried again only after 10 s.

## Fix

It gives up chunks, and a write that fails is tried again each second.

## Cost

None.

## Test

`TestAFullDiskCostsAChunkAndNotTheCellular` in tablet.
