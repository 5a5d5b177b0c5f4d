# Sites deleted the last copies of a title whose manifest a restore had lost

Found by reading, and shown on real sites by an independent test of the operator's tools.

## How it showed

A film was published again under another name after the backup, in which its manifest and one chunk were damaged. After the restore the sites deleted that chunk. When the manifest was mended, no copy was left.

## Cause

Nobody knows the hashes of such a title, and sites were told to keep only the tracks that the list ties to it.

## Fix

While no node can read the current manifest of a title from before a restore, the list of losses has a mark that spares every chunk. Other lost chunks are still reported and fetched.

## Test

`TestSitesAreToldToKeepTheLostVersionsOfATitleThatNoNodeCanRead` and `TestNothingIsDeletedWhileTheOriginMayLackTheChunksOfAnyTrack`

## Cost

Sites with full disks fill nothing until that title is mended, published again or purged. [We had turned that down](../inventory.md#a-title-that-no-node-can-read) for this reason. Sites of 4616f6b5 don't know the mark.
