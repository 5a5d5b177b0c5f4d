# Any purge or start emptied a serving node's cache

Found by a review of the journal, by a model.

## How it showed

A city purges each night, just as its sites fill. With cold caches, [serving nodes shed half of their reads](../serving-nodes.md).

## Cause

Emptying was the only way to be rid of a purged title's chunks.

## Fix

At its start and after each purge, the node searches the outlines for all that it has cached, and drops the rest. To drop only what the purged version names would miss purges during a stop, and would take shared chunks too. A new node's cache is still cold.

## Cost

One pass over the outlines for each purge, at most once a second. A start lists the folder.

## Test

`TestAServingNodeDropsOnlyWhatWasPurged` in internal/keep/origin.
Both of its forms fail if the sweep empties the cache.
