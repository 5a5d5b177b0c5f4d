# A relay of an unlearnt track waited 2 s for a silent origin node

Found by [the seventh independent check](../seventh-check.md).

## How it showed

With one origin node paused, an admitted relay began 2 s late if its site had yet to learn the track. That is all the time that a start has. Any other relay lost 0.5 s.

## Cause

A pull passes over a silent node by a timer of its own. The fetch of the track, which comes before it, had the origin client's usual 2 s.

## Fix

Both take their wait from `backhaul.nodePatience`. A node may have to load a manifest before it can give a track, so the short wait alone would fail where all nodes are merely slow.
If none answers in it, each gets the usual 2 s.

## Test

`TestLearningATrackPassesOverASilentOriginNode` took 2 s before the fix. `TestATrackIsLearntThoughEveryOriginNodeIsSlow` guards the second round.

## Cost

Where every node takes over half a second, a track comes that much later for each node, and is asked for again.
