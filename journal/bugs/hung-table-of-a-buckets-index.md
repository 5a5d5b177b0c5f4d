# A table that hung in a bucket's index held up reads after a start

Found by [the test that spoils each kind of file](../disk-kinds.md), once that moved a film into a pack.

## How it showed

A node started while a table in `bucket-index/` hung. It logged that it was serving, but reads of a packed chunk got no answer in 30 s, twice in a row.

## Cause

An index in memory stands in for one that is slow to open, but opening reads no table. The first to read one was the catching up with the catalogue, for which requests wait, and which gives the disk a minute.

## Fix

The opening now includes a read of the fingerprints, which is what catching up needs. So a stand-in takes over after 5 s, and the saved index is used once the disk returns.

## Test

The trial `voter1 bucket-index:*.sst` in test/disks, which failed before.

## Cost

A start reads one key for each track, just before it would have anyway.

## What is left

By reading, and not reproduced: if a table begins to hang later, and is not in memory, entering a new version waits for up to that minute, and so do the requests that need it. Clients go on to another node.
To give the index up sooner would have a disk that is only busy cost a large index.
