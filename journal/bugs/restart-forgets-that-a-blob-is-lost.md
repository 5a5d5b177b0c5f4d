# A restart forgot that a blob was lost

Found by a reading of [the earlier fix](lost-blob-and-a-stopped-node-stop-repair.md), by a model.

## How it showed

A blob was lost on every node, and one node was away. Another, once restarted, waited for that one's word again.

A node that had the verdict also called the blob lost after a third node's disk had brought it back, until a healer had copied it.

## Cause

The verdict was in memory. And once a majority had confirmed it, no read was tried.

## Fix

The healer saves its verdicts in `verdicts.blobs`. Each use still takes a majority's word, and then a read of a second at most. They are not recalled during a salvage, whose node may have missed a mend.

To ask the peers for their verdicts would need no file, but would fail once both had restarted together, as they may with an outside etcd.

## Cost

Beside a silent node, each read of a lost blob takes a second. A node that could not save the file waits as before.

## Test

`TestABlobStaysLostThroughRestartsWhileANodeIsAway` in internal/keep/origin, and `TestALostObjectIsReadAsSoonAsOneNodeHasItAgain` in its replica package. Each fails without its part of the fix.
