# Chunks stayed loose in a bucket

Found by a check of the promises, and a review of the journal.

## How it showed

A check ended with 29 packed chunks that were also loose. Its record was not examined again, but a test shows one way there: a title that needed them loose was purged. And nothing at all was packed while one node was down.

## Cause

The packer never looked again at a version that it had done. Each round also needed every node's word that it reads packs.

## Fix

The packer looks at all its versions again after a purge, and every hour. A pack in the bucket shows that all nodes have given that word. The share of a node that is down [came later](absent-nodes-share-is-never-packed.md).

On real processes, the purge of a short title that shared 10 chunks with a packed one left all 10 loose at c202f09c, and none since. Three minutes on SeaweedFS with purges, and with nodes
under random faults, ended with no chunk both packed and loose, in either release. So no other cause is known.

## Cost

One more listing on each node after a purge, and one an hour.

## Test

`TestAChunkThatWasLooseOnlyForAPurgedTitleGoes` and `TestPackingGoesOnWhileANodeIsDown` in internal/keep/origin.
