# A hung read of a manifest let no view begin

Found by an independent test of access points, by a model. ad3c5b3 has it too.

## How it showed

The blocks of a cached manifest hung. None of nine tablets without cellular could open that title, though the origin was up and the site held all of it. `/readyz` stayed 200.

## Cause

Reads of chunks were timed, and by then so were writes of blobs. Reads of blobs were not.

## Fix

Once one piece of a blob has taken 2 s, its caller goes on as if the cache lacked it, and what is fetched goes to memory. Single reads are timed, and not the whole blob, so a slow card is not taken for a hung one.

A blob that never goes to memory is still waited for: a manifest of over 4 MB, or an atlas of over 512 kB. The first fix went by size alone, and another independent test found `hung-manifest-read-blocks-a-large-atlas`: such an atlas got a 500 for as long as any read hung. Each blob is now marked as it is stored.

## Test

`TestABlobWhoseReadHangsIsKeptAgainInMemory` in internal/ap.

## Cost

A goroutine for each blob that is opened. While one read hangs, the site's manifests share 4 MB of memory.

## What is left

`hung-atlas-read-blocks-manifests`, from a third independent test: each of a tablet's requests for a large atlas on a hung sector keeps one of its eight places for blobs, and it then opens no new title there. ad3c5b3 fails sooner, and for every tablet. Giving such a read up was not tried again: with no room in memory, each request would fetch the atlas over the backhaul in vain. `TestKnownIssueALargeAtlasIsWaitedForOnAHungSector` shows it.
