# A node that started on a full disk served no packed chunk

Found by an independent fault test.

## How it showed

Access points got 503 for every packed chunk, though the bucket and the node's files were whole.

## Cause

On a full disk the index is in memory, and only the catalogue filled it.

## Fix

With no catalogue, the index is filled from the saved tracks. Opening the saved index for reading would have missed all that a kill had left unflushed.

## Cost

The first reads wait for those tracks.

## Test

`TestANodeThatStartsOnAFullDiskServesPackedChunks` in internal/keep/origin.
