# One failed sync of the index made every later start panic

Found by an independent test of the operator's tools, by a model.

## How it showed

One sync of `index/MANIFEST-*` gave EIO, in a node, a restore or a backup. Every later run on that folder ended in Pebble's "invariant violation".

## Cause

Pebble expects its log's `Fatalf` to end the process. Ours only fails the index, so Pebble wrote the same keys to a second table. The manifest named both, and the next merge panicked in Pebble's own goroutine.

## Fix

An index that has failed makes no more files. c202f09c may have left such a folder, so each is first opened only to read, and is made anew if two tables begin with the same write.

Hiding the failed sync, as is done for the folder's, would have left a failed write of the manifest with the same end.

## Cost

A start reads the manifest twice.

## Test

`TestAFailedSyncOfTheManifestLeavesNoTableTwice` and `TestAnIndexThatAnEarlierReleaseLeftWithATableTwiceIsRefused` in internal/keep/blob/index.
