# A node that was behind said 404 for a packed chunk

Found by an independent fault test.

## How it showed

One of three nodes on a bucket had a hung disk. It denied a live chunk to an operator, and through a serving node to a player.

## Cause

Only manifests say which packs have a chunk, and the node searched those in its own mirror.

## Fix

Before the bucket's store calls a chunk lost, it catches up with the majority and searches again. If it can't within 1.5 s, the answer is 503. All routes read through that store.

## Cost

A miss takes a read of etcd, and gives 503 while there is no majority.

## Test

`TestANodeThatIsBehindDeniesNoPackedChunk` in internal/keep/origin.
