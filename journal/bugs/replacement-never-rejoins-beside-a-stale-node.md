# A replacement never rejoined beside a stale node

Found by an independent test of the origin, by a model.

## How it showed

`replacement-never-rejoins-beside-a-stale-node`: one of five nodes could be called but could not call. A replaced node was added and refused 26 times in two minutes.

## Cause

A new etcd takes its own ID from the first peer that lists the members. The stale node gave the ID that had just been removed.

## Fix

A node lists the members only after it has caught up with a majority.

## Test

`TestAReplacementRejoinsBesideANodeThatIsCutOffOneWay` in internal/origin.

## Cost

One round trip in a rejoin.
