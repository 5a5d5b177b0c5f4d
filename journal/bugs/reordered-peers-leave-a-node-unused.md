# A serving node with its peers in another order was never used

Found by an independent fault test.

## How it showed

With `--peers` rotated by one, it was ready, but no site moved to it.

## Cause

Voters were named by their place in the list. So its summaries went to the wrong node, and each answer of a peer was refused for its name, those with clocks and purges too.

## Fix

A node that only serves learns each voter's name from its certificate. Voters still refuse a wrong name, since they count majorities.

## Cost

None.

## Test

`TestANodeThatOnlyServesTakesItsPeersInAnyOrder`.
