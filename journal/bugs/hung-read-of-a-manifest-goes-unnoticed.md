# A hung read of a manifest let no view begin

Found by an independent test of access points, by a model. ad3c5b3 has it too.

## How it showed

The blocks of a cached manifest hung. None of nine tablets without cellular could open that title, though the origin was up and the site held all of it. `/readyz` stayed 200.

## Cause

Reads of chunks were timed, and by then so were writes of blobs. Reads of blobs were not.

## Fix

Once one piece of a blob has taken 2 s, its caller goes on as if the cache lacked it, and what is fetched goes to memory. Single reads are timed, and not the whole blob, so a slow card is not taken for a hung one.

At first a blob that never goes to memory was still waited for, as was any read in mid-send. A third independent test found that each request for a large atlas on a hung sector then kept one of its tablet's eight places, and one of the site's seats. Now every read of a piece is guarded. The blob is dropped, and its blocks are used last, so the next copy lies elsewhere. While four reads hang, no large blob is fetched.

## Test

`TestABlobWhoseReadHangsIsKeptAgainInMemory` and `TestALargeAtlasOnAHungSectorIsKeptAgainElsewhere` in internal/offer/ap.

## Cost

A goroutine and a copy for each 64 kB of a blob. While one read hangs, the site's manifests share 4 MB of memory. A card that stalls for 2 s loses the blobs that were being read. In a cache that is full, the hung blocks come into use again, and cost another download.
