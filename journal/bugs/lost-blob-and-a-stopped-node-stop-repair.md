# A lost blob and one stopped node stopped repair

Found by an independent fault test, by a model.

## How it showed

The forecasts were lost on every node, and the leader did without them. When it stopped, its successor made no placement.

## Cause

[As for a manifest](lost-manifest-and-a-stopped-node-stop-the-fleet.md), a loss takes every node's word. Only the old leader had had that.

## Fix

Each node's healer confirms the loss of a blob while all nodes answer. From then on a majority's word will do, since a mend reaches a majority.

## Cost

One call to each peer for each lost blob. At first the verdict was [only in memory](restart-forgets-that-a-blob-is-lost.md).

## Test

`TestALostBlobStaysLostWhileANodeIsAwayUntilItIsMended` in internal/keep/origin, which failed before.
