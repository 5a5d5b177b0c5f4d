# A site with a slow disk refused every chunk

Found by an independent test of the fixes for hung disks.

## How it showed

A site that read 4.3 MB/s, with no page cache, answered `radio-busy` to each request.

## Cause

We had just limited the read before a verdict to 0.75 s. Each new request began that read again.

## Fix

After a slow read, the verdict doesn't wait for the next. The chunk is verified once it is admitted, as a queued one is.

## Cost

On such a disk, damage or a hang shows as a withdrawal, and not as a refusal. One that needs over 3 s for a chunk still counts as hung.

## Test

`TestADiskThatIsOnlySlowStillGivesItsChunks`

## Our first form

Any quick read cleared it, so another tablet's small chunks had the large ones refused again. It now goes by size: `TestASmallChunkDoesNotShowThatASlowDiskIsQuickAgain`.
